#include "tensor/sectors/sector_gradient.h"

#include "base/error.h"
#include "tensor/compiled_run.h"
#include "tensor/sectors/dense_pass.h"
#include "tensor/sectors/sector_pass.h"

namespace harrow {
namespace sectors {
namespace {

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
    result_.forward.push_back(shape_.dense_input ? from_dense()
                                                 : from_pieces(shape_.input_cut, stored_.input,
                                                               stored_.input_part_modes));
    for (const SectorPassShape& pass : shape_.passes) add_steps(pass);
    result_.last_adjoint.emplace(
        from_pieces(shape_.output_cut, stored_.output, stored_.output_part_modes));
    result_.needs.heap_bytes += building_bytes_;
    return std::move(result_);
  }

 private:
  // Each step is a pass with the tile of the whole one. Between them, the tile's legs come last, so
  // that each lane is one stretch.
  void add_steps(const SectorPassShape& pass) {
    std::vector<std::uint32_t> in_tile = pass.idle;
    for (const SectorStep& step : pass.steps) {
      for (const OperandLeg& leg : step.operand) in_tile.push_back(leg.index);
    }
    const auto is_spectator = [&](auto index) { return std::ranges::count(in_tile, index) == 0; };
    for (const SectorStep& step : pass.steps) {
      std::vector order = indices_of(after_step(charges_.group, tensor_, step).legs);
      put_first(order, is_spectator);
      add_step({{step}, &step == &pass.steps.back() ? pass.order : order, in_tile});
    }
  }

  // The last step is never taken forward, but its operand's adjoint needs the tables.
  void add_step(const SectorPassShape& forward) {
    const std::size_t number = result_.backward.size();
    const SectorPassShape backward{
        {reversed(forward.steps.front())}, indices_of(tensor_.legs), forward.idle};
    const SectorTensor after = after_pass(charges_.group, tensor_, forward);
    const Packing read{.room = tape_[number]}, written{.room = tape_[number + 1]};
    std::unique_ptr<SectorPass> pass = compile(tensor_, forward, read, written);
    const PassTables& tables = pass->tables();
    result_.forward.push_back(run_of(std::move(pass), {.steps = {{}}}, written.room));
    result_.backward.push_back(
        run_of(compile(after, backward, written, read), {.steps = {{}}}, read.room));
    const unsigned threads = useful_threads(tape_[number], threads_);
    const OperandAdjoint& adjoint = result_.operand_adjoints.emplace_back(
        tables, stored_.element, volume(stored_.steps[number].operand), threads);
    need_rows(threads * adjoint.thread_rows(), adjoint.thread_rows());
    tensor_ = after;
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

  std::unique_ptr<SectorPass> compile(const SectorTensor& tensor, const SectorPassShape& shape,
                                      const Packing& input, const Packing& output) {
    if (output.room > UINT32_MAX) throw TooWideForTiles();
    auto pass = std::make_unique<SectorPass>(
        PassTables(charges_, tensor, shape_.block_cut, shape, input, output, deals_),
        stored_.element, useful_threads(output.room, threads_));
    const PassTables& tables = pass->tables();
    need_rows(pass->scratch_rows(), tables.thread_rows(stored_.element));
    const Bytes sums = 2 * tables.steps.front().matrices.size() * sizeof(Part);
    result_.needs.block_bytes = std::max(result_.needs.block_bytes, tables.block_bytes() + sums);
    building_bytes_ = std::max(building_bytes_, tables.building_bytes);
    return pass;
  }

  Run from_dense() {
    return run_of(std::make_unique<DensePass>(charges_, tensor_, *shape_.dense_input,
                                              DensePass::Direction::kToSectors, tape_[0]),
                  {}, tape_[0]);
  }

  Run from_pieces(const Cut& cut, const Modes& modes, std::size_t part_modes) {
    const std::uint64_t room = tape_[result_.backward.size()];
    auto pass = compile(tensor_, copying_pass(charges_, tensor_, cut, shape_.block_cut, {}),
                        Packing::of(cut, shape_.block_cut, volume(modes)), {.room = room});
    need_rows(divide_up(volume(modes), lanes_of(stored_.element)) + pass->scratch_rows(),
              pass->tables().thread_rows(stored_.element));
    return run_of(std::move(pass), {.input = modes, .input_part_modes = part_modes}, room);
  }

  // Its scratch memory follows the room for staging `shape.input`.
  Run run_of(std::unique_ptr<Pass> pass, RunShape shape, std::uint64_t written) {
    shape.element = stored_.element;
    auto compiled = std::make_unique<Run::Compiled>(shape);
    compiled->output_elements = written;
    compiled->scratch = volume(shape.input);
    compiled->workspace_elements = result_.needs.workspace_elements;
    compiled->passes.push_back({std::move(pass), shape.steps.size()});
    Run run(std::move(compiled));
    result_.needs.heap_bytes += run.table_bytes();
    return run;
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
  Deals deals_;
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
