#include "tensor/wide/tile_pass.h"

#include "tensor/noise.h"
#include "tensor/passes/pass_plan.h"

namespace harrow::wide {
namespace {

enum : std::size_t { kBefore, kOperand, kAfter };

bool fills_lanes(std::uint64_t spectators) {
  return spectators >= kLeastLaneUse * round_up(spectators, kLanes);
}

// Those that lie just outside the lanes, as long as the tile stays small and some tiles remain.
Modes spectators_to_take_in(Modes ordered, std::uint64_t rows) {
  for (std::uint64_t lanes = 1; lanes < kLanes && !ordered.empty(); ordered.pop_back())
    lanes *= ordered.back().size;
  Modes taken;
  for (; !ordered.empty(); ordered.pop_back()) {
    const std::uint64_t size = ordered.back().size;
    if (rows * size > kFilledTileRows || volume(ordered) / size < kLanes) break;
    rows *= size;
    taken.push_back(ordered.back());
  }
  return taken;
}

}  // namespace

ProductShape shape_of(const Modes& input, const RunStep& step, ElementType type) {
  const StepModes modes(input, step.operand, step.summed);
  return {volume(modes.batch), volume(modes.rest), volume(modes.summed), volume(modes.fresh), type};
}

Tiling::Tiling(const Modes& input, std::span<const RunStep> steps, ElementType type)
    : spectators(input) {
  const std::uint64_t parts = parts_of(type);
  Modes modes = input;
  std::uint64_t most_elements = volume(modes);
  for (const RunStep& step : steps) {
    const ProductShape& shape = shapes.emplace_back(shape_of(modes, step, type));
    spectators = without(spectators, step.operand);
    coefficients += parts * parts * volume(step.operand);
    matrix_rows += rows_for_matrices(shape.batch, parts * shape.inner, parts * shape.columns);
    apply(step, modes);
    most_elements = std::max(most_elements, volume(modes));
  }
  rows = parts * most_elements / volume(spectators);
}

bool Tiling::fits() const {
  return shapes.size() <= kStepsPerPass && rows <= kTileRows && coefficients <= kTileCoefficients &&
         fills_lanes(volume(spectators));
}

// They are small beside the tiles' work, so they are made for each execution and not kept.
struct TilePass::Tables {
  struct OfStep {
    Matrices matrices;
    std::vector<Sums::Group> groups;
    std::vector<Location> terms, columns;
  };

  std::vector<Location> input_rows, output_rows;
  std::vector<OfStep> steps;
  Row* buffers = nullptr;  // Two for each thread.
};

TilePass::TilePass(std::span<const RunStep> steps, const Tiling& tiling, const Layout& input,
                   const Layout& output, unsigned threads)
    : parts_(parts_of(tiling.shapes.front().element)),
      buffer_rows_(tiling.most_rows()),
      threads_(threads) {
  shapes_ = tiling.shapes;
  Modes outer = in_lane_order(tiling.spectators, input, output);
  outer = without(outer, spectators_to_take_in(outer, tiling.rows));
  spectators_ = loops_over(outer, {&input, &output});
  Modes modes = without(input.modes, outer);
  input_rows_ = loops_over(modes, {&input});
  for (const RunStep& step : steps) {
    const Layout before = Layout::dense(modes), operand{step.operand, step.strides};
    const StepModes own(modes, step.operand, step.summed);
    apply(step, modes);
    if (&step == &steps.back()) modes = without(output.modes, outer);
    const Layout after = Layout::dense(modes);
    const auto loops = [&](const Modes& over) {
      return loops_over(over, {&before, &operand, &after});
    };
    steps_.push_back({loops(own.batch), loops(own.rest), loops(own.summed), loops(own.fresh)});
  }
  output_rows_ = loops_over(modes, {&output});
}

Bytes TilePass::table_bytes() const {
  Bytes bytes = sizeof(*this) + heap_bytes(shapes_) + heap_bytes(steps_) + heap_bytes(spectators_) +
                heap_bytes(input_rows_) + heap_bytes(output_rows_);
  for (const auto& [batch, rest, summed, fresh] : steps_)
    bytes += heap_bytes(batch) + heap_bytes(rest) + heap_bytes(summed) + heap_bytes(fresh);
  return bytes;
}

// Packing only enlarges the operands, so nothing underflows here.
TilePass::Tables TilePass::make_tables(const Attempt& attempt, std::vector<Seen>& seen) const {
  Tables tables{.steps = std::vector<Tables::OfStep>(steps_.size()), .buffers = attempt.scratch};
  list_numbers({input_rows_}, 0, parts_, tables.input_rows);
  list_numbers({output_rows_}, 0, parts_, tables.output_rows);
  std::vector<Location> terms, columns;
  for (std::size_t i = 0; i < steps_.size(); ++i) {
    const Step& step = steps_[i];
    Tables::OfStep& own = tables.steps[i];
    list_numbers({step.summed}, kBefore, parts_, own.terms);
    list_numbers({step.fresh}, kAfter, parts_, own.columns);
    list_elements({step.fresh}, kOperand, parts_, 0, columns);
    const std::uint64_t matrices = iterations(step.batch), groups = iterations(step.rest);
    own.matrices = matrices_at(tables.buffers, matrices, own.terms.size());
    tables.buffers += rows_for_matrices(matrices, own.terms.size(), own.columns.size());
    own.groups.reserve(matrices * groups);
    Odometer batch(step.batch), rest(step.rest);
    for (std::uint32_t matrix = 0; matrix < matrices; ++matrix, batch.advance()) {
      list_elements({step.summed}, kOperand, parts_, batch[kOperand], terms);
      seen[i].operand +=
          pack(attempt.operands[i].parts, terms, columns, parts_, matrix, own.matrices);
      for (std::uint64_t group = 0; group < groups; ++group, rest.advance()) {
        own.groups.push_back({static_cast<std::uint32_t>(parts_ * (batch[kBefore] + rest[kBefore])),
                              static_cast<std::uint32_t>(parts_ * (batch[kAfter] + rest[kAfter])),
                              matrix});
      }
    }
  }
  return tables;
}

void TilePass::compute_tile(const Attempt& attempt, const Tables& tables, std::uint64_t tile,
                            Row* buffers, std::vector<Seen>& seen) const {
  const Kernels& kernel = kernels();
  const std::size_t lanes = std::min(kLanes, iterations(spectators_) - tile * kLanes);
  Location input_lanes[kLanes], output_lanes[kLanes];
  Odometer lane(spectators_, tile * kLanes);
  for (std::size_t i = 0; i < lanes; ++i, lane.advance()) {
    input_lanes[i] = in_numbers(lane[0], parts_);
    output_lanes[i] = in_numbers(lane[1], parts_);
  }
  Row *before = buffers, *after = buffers + buffer_rows_;
  kernel.gather(attempt.input.parts, {{input_lanes, lanes}, tables.input_rows}, before);
  for (std::size_t i = 0; i < steps_.size(); ++i, std::swap(before, after)) {
    const Tables::OfStep& step = tables.steps[i];
    const Dither dither = attempt.dither.at(tile).at(i);
    const Weighed weighed = kernel.multiply({.input = before,
                                             .output = after,
                                             .matrices = step.matrices,
                                             .groups = step.groups,
                                             .terms = step.terms,
                                             .columns = step.columns,
                                             .scale = attempt.scale_of(i),
                                             .noise = noise_of(dither),
                                             .seed = dither.seed});
    seen[i].input += weighed.input.squares;
    seen[i].terms += weighed.terms;
    if (i > 0) seen[i - 1].output.include(weighed.input);
    seen[i].underflowed |= cover_any_underflow({after, step.groups.size() * step.columns.size()},
                                               dither, attempt.boosts_log2[i]);
  }
  seen.back().output.include(
      kernel.scatter(before, {{output_lanes, lanes}, tables.output_rows}, attempt.output));
}

std::vector<WidePass::Seen> TilePass::compute(const Attempt& attempt, Workers& workers) const {
  std::vector<Seen> total(steps_.size());
  const Tables tables = make_tables(attempt, total);
  const std::uint64_t tiles = divide_up(iterations(spectators_), kLanes);
  std::vector<std::vector<Seen>> by_share(threads_);
  workers.for_each(threads_, [&](std::uint64_t share) {
    std::vector<Seen> own(steps_.size());
    take_underflow_flag();
    for (auto tile = tiles * share / threads_; tile < tiles * (share + 1) / threads_; ++tile)
      compute_tile(attempt, tables, tile, tables.buffers + 2 * share * buffer_rows_, own);
    by_share[share] = std::move(own);
  });
  for (const std::vector<Seen>& own : by_share) {
    for (std::size_t i = 0; i < total.size(); ++i) {
      total[i].input += own[i].input;
      total[i].terms += own[i].terms;
      total[i].output.include(own[i].output);
      total[i].underflowed |= own[i].underflowed;
    }
  }
  return total;
}

}  // namespace harrow::wide
