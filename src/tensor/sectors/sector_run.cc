#include "tensor/sectors/sector_run.h"

#include "tensor/compiled_run.h"
#include "tensor/sectors/dense_pass.h"
#include "tensor/sectors/repeated_pass.h"
#include "tensor/sectors/sector_pass.h"
#include "tensor/sectors/tunables.h"

namespace harrow {

unsigned useful_threads(std::uint64_t elements, unsigned threads) {
  return std::clamp<std::uint64_t>(elements / (kRowsPerThread * kMostLanes), 1, threads);
}

// The cuts' legs come first, so that the slabs' last legs are left for the lanes.
SectorPassShape copying_pass(const ChargeTable& charges, const SectorTensor& tensor,
                             const Cut& input_cut, const Cut& block_cut, const Cut& output_cut) {
  SectorLegs legs = without(tensor.legs, block_cut.legs);
  for (const Cut* cut : {&input_cut, &output_cut})
    put_first(legs, [&](auto leg) { return has_index(cut->legs, leg.index); });
  SectorPassShape pass{.steps = {SectorStep()}, .order = indices_of(tensor.legs)};
  const std::uint64_t most =
      std::min(sectors::kCopiedStates, dense_volume(charges, legs) / kMostLanes);
  for (std::uint64_t states = 1; const SectorLeg leg : legs) {
    states *= charges.bases[leg.basis].size();
    if (states > most) break;
    pass.idle.push_back(leg.index);
  }
  return pass;
}

SectorRun sector_run(const ChargeTable& charges, const SectorRunShape& shape,
                     const RunShape& stored, unsigned threads, Complex twist,
                     const std::function<void()>& on_miscalculation) {
  using namespace sectors;
  auto run = std::make_unique<Run::Compiled>(stored);
  std::array<std::uint64_t, 2> buffers{volume(stored.input), 0};
  const auto add = [&](std::unique_ptr<Pass> pass, std::size_t operands, std::uint64_t written) {
    if (on_miscalculation)
      pass = std::make_unique<RepeatedPass>(std::move(pass), written, on_miscalculation);
    run->passes.push_back({std::move(pass), operands});
    std::uint64_t& buffer = buffers[run->passes.size() % 2];
    if (written > UINT32_MAX) throw TooWideForTiles();
    buffer = std::max(buffer, written);
  };
  SectorTensor tensor = shape.input;
  Packing input = Packing::of(shape.input_cut, shape.block_cut, volume(stored.input));
  if (shape.dense_input) {
    input = {.room = count_stored(charges, tensor, {})};
    add(std::make_unique<DensePass>(charges, tensor, *shape.dense_input,
                                    DensePass::Direction::kToSectors, input.room),
        0, input.room);
  }

  std::vector<SectorPassShape> copy;
  if (shape.passes.empty())
    copy = {copying_pass(charges, tensor, shape.input_cut, shape.block_cut, shape.output_cut)};
  const std::vector<SectorPassShape>& passes = copy.empty() ? shape.passes : copy;
  Deals deals;
  const Storage* sent = nullptr;
  Bytes building_bytes = 0, block_bytes = 0;
  std::uint64_t scratch_rows = 0, thread_rows = 0;
  for (const SectorPassShape& own : passes) {
    SectorTensor after = after_pass(charges.group, tensor, own);
    const bool sends = &own == &passes.back() && !shape.dense_output;
    const std::uint64_t written =
        sends ? volume(stored.output) : count_stored(charges, after, shape.block_cut);
    Packing output{.room = written};
    if (sends) output = Packing::of(shape.output_cut, shape.block_cut, written);
    PassTables tables(charges, tensor, shape.block_cut, own, input, output, deals);
    block_bytes = std::max(block_bytes, tables.block_bytes());
    building_bytes = std::max(building_bytes, tables.building_bytes);
    thread_rows = std::max(thread_rows, tables.thread_rows(stored.element));
    auto pass = std::make_unique<SectorPass>(std::move(tables), stored.element,
                                             useful_threads(written * own.steps.size(), threads),
                                             sends ? twist : 1.0);
    if (output.pieces) sent = &pass->tables().stored_output;
    scratch_rows = std::max(scratch_rows, pass->scratch_rows());
    add(std::move(pass), copy.empty() ? own.steps.size() : 0, written);
    tensor = std::move(after);
    input = std::move(output);
  }
  if (shape.dense_output) {
    add(std::make_unique<DensePass>(charges, tensor, *shape.dense_output,
                                    DensePass::Direction::kToDense, volume(stored.output)),
        0, volume(stored.output));
  }

  run->second_buffer = round_up(buffers[0], kMostLanes);
  run->scratch = run->second_buffer + round_up(buffers[1], kMostLanes);
  run->workspace_elements = run->scratch + (scratch_rows + 1) * lanes_of(stored.element);
  const std::uint64_t workspace = run->workspace_elements;
  SectorRun result{Run(std::move(run))};
  result.needs = {workspace, thread_rows * lanes_of(stored.element),
                  result.run.table_bytes() + building_bytes, block_bytes};
  if (sent) result.entries_of_piece = std::bind_front(&Storage::piece_elements, sent);
  return result;
}

}  // namespace harrow
