#include "tensor/sectors/sector_gradient.h"

#include "base/error.h"
#include "tensor/compiled_run.h"
#include "tensor/sectors/piece_pass.h"
#include "tensor/sectors/sector_pass.h"

namespace harrow {
namespace sectors {
namespace {

std::vector<std::uint32_t> indices_of(const SectorLegs& legs) {
  std::vector<std::uint32_t> indices;
  for (const SectorLeg leg : legs) indices.push_back(leg.index);
  return indices;
}

class Compiler {
 public:
  Compiler(const ChargeTable& charges, const SectorRunShape& shape, const RunShape& stored,
           std::span<const std::uint64_t> tape, unsigned threads)
      : charges_(charges),
        shape_(shape),
        stored_(stored),
        tape_(tape),
        threads_(threads),
        tensor_(shape.input) {}

  SectorGradient run() {
    result_.forward.push_back(copy_to_block(shape_.input_cut, shape_.dense_input, stored_.input,
                                            stored_.input_part_modes));
    for (const SectorPassShape& pass : shape_.passes) add_steps(pass);
    result_.last_adjoint.emplace(
        copy_to_block(shape_.output_cut, std::nullopt, stored_.output, stored_.output_part_modes));
    result_.needs.heap_bytes += building_bytes_;
    return std::move(result_);
  }

 private:
  // Each step is a pass with the tile of the whole one. Between them, the tile's legs come first.
  void add_steps(const SectorPassShape& pass) {
    std::vector<std::uint32_t> in_tile = pass.idle;
    for (const SectorStep& step : pass.steps) {
      for (const OperandLeg& leg : step.operand) in_tile.push_back(leg.index);
    }
    const auto is_in_tile = [&](auto index) { return std::ranges::count(in_tile, index) > 0; };
    for (const SectorStep& step : pass.steps) {
      std::vector order = indices_of(after_step(charges_.group, tensor_, step).legs);
      std::ranges::stable_partition(order, is_in_tile);
      add_step({{step}, &step == &pass.steps.back() ? pass.order : order, in_tile});
    }
  }

  // The last step is never taken forward, but its operand's adjoint needs the tables.
  void add_step(const SectorPassShape& forward) {
    const std::size_t number = result_.backward.size();
    const SectorPassShape backward{
        {reversed(forward.steps.front())}, indices_of(tensor_.legs), forward.idle};
    const SectorTensor after = after_pass(charges_.group, tensor_, forward);
    const PassTables& tables = add_pass(tensor_, forward, tape_[number + 1], result_.forward);
    add_pass(after, backward, tape_[number], result_.backward);
    const unsigned threads = useful_threads(tape_[number], threads_);
    const OperandAdjoint& adjoint = result_.operand_adjoints.emplace_back(
        tables, stored_.element, volume(stored_.steps[number].operand), threads);
    need_rows(threads * adjoint.thread_rows(), adjoint.thread_rows());
    tensor_ = after;
    check_room();
  }

  SectorStep reversed(SectorStep step) {
    const ChargeGroup& group = charges_.group;
    step.total = group.subtract(0, step.total);
    for (OperandLeg& leg : step.operand) {
      Basis opposite = charges_.bases[leg.basis];
      for (Charge& charge : opposite) charge = group.subtract(0, charge);
      leg.basis = charges_.bases.size();
      charges_.bases.push_back(std::move(opposite));
      const auto before = std::ranges::find(tensor_.legs, leg.index, &SectorLeg::index);
      leg.after = before == tensor_.legs.end() ? OperandLeg::kSummed : before->basis;
    }
    return step;
  }

  const PassTables& add_pass(const SectorTensor& input, const SectorPassShape& shape,
                             std::uint64_t room, std::vector<Run>& runs) {
    auto pass = std::make_unique<SectorPass>(PassTables(charges_, input, shape_.block_cut, shape),
                                             useful_threads(room, threads_), room);
    const PassTables& tables = pass->tables();
    need_rows(pass->scratch_rows(stored_.element), tables.thread_rows());
    SectorNeeds& needs = result_.needs;
    const Bytes sums = threads_ * tables.steps.front().matrices.size() * sizeof(Part);
    needs.block_bytes = std::max(needs.block_bytes, tables.block_bytes() + 2 * sums);
    building_bytes_ = std::max(building_bytes_, tables.building_bytes);
    auto run = std::make_unique<Run::Compiled>(RunShape{.element = stored_.element});
    run->operands = 1;
    run->output_elements = room;
    run->workspace_elements = (pass->scratch_rows(stored_.element) + 1) * lanes_of(stored_.element);
    run->passes.push_back({std::move(pass), 1});
    needs.heap_bytes += runs.emplace_back(std::move(run)).table_bytes();
    return tables;
  }

  // It levels what it writes, so the run need not know how much that is.
  Run copy_to_block(const Cut& cut, const std::optional<std::vector<std::uint32_t>>& strides,
                    const Modes& modes, std::size_t part_modes) {
    check_room();
    auto run = std::make_unique<Run::Compiled>(
        RunShape{.input = modes, .input_part_modes = part_modes, .element = stored_.element});
    std::unique_ptr<CopyingPass> pass =
        copying_pass(charges_, tensor_, shape_.block_cut, {cut, strides, volume(modes)},
                     Direction::kToBlock, useful_threads(volume(modes), threads_));
    SectorNeeds& needs = result_.needs;
    needs.block_bytes = std::max(needs.block_bytes, pass->block_bytes());
    run->workspace_elements = volume(modes);  // For staging.
    needs.workspace_elements = std::max(needs.workspace_elements, run->workspace_elements);
    run->passes.push_back({std::move(pass)});
    Run result(std::move(run));
    needs.heap_bytes += result.table_bytes();
    return result;
  }

  void check_room() const {
    const std::uint64_t room = tape_[result_.backward.size()];
    HARROW_CHECK(count_stored(charges_, tensor_, {shape_.block_cut}) <= room);
    if (room > UINT32_MAX) throw TooWideForTiles();
  }

  void need_rows(std::uint64_t in_all, std::uint64_t for_each_thread) {
    const std::uint64_t lanes = lanes_of(stored_.element);
    SectorNeeds& needs = result_.needs;
    needs.workspace_elements = std::max(needs.workspace_elements, (in_all + 1) * lanes);
    needs.thread_elements = std::max(needs.thread_elements, for_each_thread * lanes);
  }

  ChargeTable charges_;  // With the opposite bases added.
  const SectorRunShape& shape_;
  const RunShape& stored_;
  std::span<const std::uint64_t> tape_;
  unsigned threads_;
  SectorTensor tensor_;  // Before the next step.
  Bytes building_bytes_ = 0;
  SectorGradient result_;
};

}  // namespace
}  // namespace sectors

SectorGradient sector_gradient(const ChargeTable& charges, const SectorRunShape& shape,
                               const RunShape& stored, std::span<const std::uint64_t> tape,
                               unsigned threads) {
  HARROW_CHECK(tape.size() == stored.steps.size() + 1);
  return sectors::Compiler(charges, shape, stored, tape, threads).run();
}

}  // namespace harrow
