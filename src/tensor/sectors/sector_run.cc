#include "tensor/sectors/sector_run.h"

#include "tensor/compiled_run.h"
#include "tensor/sectors/piece_pass.h"
#include "tensor/sectors/sector_pass.h"

namespace harrow {

unsigned useful_threads(std::uint64_t elements, unsigned threads) {
  return std::clamp<std::uint64_t>(elements / (kRowsPerThread * kMostLanes), 1, threads);
}

SectorRun sector_run(const ChargeTable& charges, const SectorRunShape& shape,
                     const RunShape& stored, unsigned threads) {
  using namespace sectors;
  auto run = std::make_unique<Run::Compiled>(stored);
  std::array<std::uint64_t, 2> buffers{volume(stored.input), 0};
  const auto add = [&](std::unique_ptr<Pass> pass, std::size_t operands, std::uint64_t written) {
    run->passes.push_back({std::move(pass), operands});
    std::uint64_t& buffer = buffers[run->passes.size() % 2];
    if (written > UINT32_MAX) throw TooWideForTiles();
    buffer = std::max(buffer, written);
  };
  SectorTensor tensor = shape.input;
  std::uint64_t elements = count_stored(charges, tensor, {shape.block_cut});
  Bytes building_bytes = 0, block_bytes = 0;
  const auto copying = [&](const Cut& cut, const auto& strides, const Modes& modes,
                           Direction direction) -> std::unique_ptr<Pass> {
    auto pass = copying_pass(charges, tensor, shape.block_cut, {cut, strides, volume(modes)},
                             direction, useful_threads(elements, threads));
    block_bytes = std::max(block_bytes, pass->block_bytes());
    return pass;
  };

  add(copying(shape.input_cut, shape.dense_input, stored.input, Direction::kToBlock), 0, elements);
  std::uint64_t scratch_rows = 0, thread_rows = 0;
  for (const SectorPassShape& own : shape.passes) {
    PassTables tables(charges, tensor, shape.block_cut, own);
    tensor = after_pass(charges.group, std::move(tensor), own);
    elements = count_stored(charges, tensor, {shape.block_cut});
    block_bytes = std::max(block_bytes, tables.block_bytes());
    building_bytes = std::max(building_bytes, tables.building_bytes);
    thread_rows = std::max(thread_rows, tables.thread_rows());
    auto pass = std::make_unique<SectorPass>(std::move(tables),
                                             useful_threads(elements * own.steps.size(), threads));
    scratch_rows = std::max(scratch_rows, pass->scratch_rows(stored.element));
    add(std::move(pass), own.steps.size(), elements);
  }
  add(copying(shape.output_cut, shape.dense_output, stored.output, Direction::kFromBlock), 0,
      volume(stored.output));

  run->second_buffer = round_up(buffers[0], kMostLanes);
  run->scratch = run->second_buffer + round_up(buffers[1], kMostLanes);
  run->workspace_elements = run->scratch + (scratch_rows + 1) * lanes_of(stored.element);
  const std::uint64_t workspace = run->workspace_elements;
  SectorRun result{Run(std::move(run))};
  result.needs = {workspace, thread_rows * lanes_of(stored.element),
                  result.run.table_bytes() + building_bytes, block_bytes};
  return result;
}

}  // namespace harrow
