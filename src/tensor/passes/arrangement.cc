#include "tensor/passes/arrangement.h"

#include <bit>
#include <ranges>

#include "tensor/passes/tile_fit.h"

namespace harrow {
namespace {

// The modes of a pass's operands, in the order in which it first meets them.
Modes touched_by(const PassPlan& plan) {
  Modes touched;
  for (const RunStep& step : plan.steps) {
    for (Mode mode : step.operand) {
      if (!contains(touched, mode)) touched.push_back(mode);
    }
  }
  return touched;
}

// The last modes of `order`, as many as fill the lanes evenly or at least several times.
Modes lane_modes(const Modes& order, std::uint64_t lanes) {
  auto first = order.end();
  for (std::uint64_t taken = 1;
       first != order.begin() && taken % lanes != 0 && taken < kRaggedLaneRows * lanes;) {
    taken *= (--first)->size;
  }
  return {first, order.end()};
}

// The last modes of `modes`, as long as they are all among `allowed`.
Modes suffix_within(const Modes& modes, const Modes& allowed) {
  auto first = modes.end();
  while (first != modes.begin() && contains(allowed, first[-1])) --first;
  return {first, modes.end()};
}

// `modes`, with those of `last` moved to the end in their own order.
Modes ending_with(const Modes& modes, const Modes& last) {
  return followed_by(without(modes, last), shared_with(last, modes));
}

// Roughly the cycles that moving one row takes, with these outer spectators.
double copy_cost(const Layout& tensor, const Modes& outer, ElementType type) {
  const std::uint64_t lanes = lanes_of(type);
  const Modes line = line_modes(tensor, type);
  // Modes that are neither in the lanes nor in the tile make several tiles share each cache line.
  const std::uint64_t sharing = volume(without(shared_with(line, outer), innermost(outer, lanes)));
  const double lines = 8.0 * sharing;

  std::uint64_t run = 1;
  for (Mode mode : outer | std::views::reverse) {
    if (tensor.stride(mode) != run) break;
    run *= mode.size;
  }
  const double by_element = 2.0 + lanes;
  if (run > 1) return lines + (run % lanes == 0 ? 1 : std::min(1 + 2.0 * lanes / run, by_element));
  const std::uint64_t stretch = volume(suffix_within(line, without(line, outer)));
  const std::uint64_t side = std::min(std::bit_floor(stretch), lanes);
  return lines + (side >= kLeastSide ? 2.0 + 2.0 * lanes / side : by_element);
}

// Spectators move from `outer` into the tile while there is room, and while the lanes stay full.
class TileRoom {
 public:
  TileRoom(const PassPlan& plan, Modes spectators, RowForm form)
      : outer(std::move(spectators)),
        lanes(lanes_of(plan.first_shape.element) * form.lines),
        plan_(plan),
        rows_(plan.touched_rows * form.lines) {}

  void take_in(const Modes& wanted, std::uint64_t most_rows) {
    const double least_use = 0.95 * lane_use(volume(outer), lanes);
    for (Mode mode : wanted | std::views::reverse) {
      if (!contains(outer, mode) || rows_ * mode.size > std::min(most_rows, plan_.tile_rows) ||
          lane_use(volume(outer) / mode.size, lanes) < least_use) {
        continue;
      }
      rows_ *= mode.size;
      std::erase(outer, mode);
    }
  }

  Modes outer;
  const std::uint64_t lanes;

 private:
  const PassPlan& plan_;
  std::uint64_t rows_;
};

}  // namespace

Modes innermost(const Modes& modes, std::uint64_t elements) {
  auto first = modes.end();
  for (std::uint64_t taken = 1; first != modes.begin() && taken < elements;) {
    taken *= (--first)->size;
  }
  return {first, modes.end()};
}

Modes line_modes(const Layout& layout, ElementType type) {
  Modes line = innermost(layout.modes, lanes_of(type));
  std::erase_if(line, [&](Mode mode) { return part_of(layout.stride(mode)) != 0; });
  return line;
}

Modes outer_spectators(const PassPlan& plan, const Layout& input, const Layout& output,
                       RowForm form) {
  const ElementType type = plan.first_shape.element;
  const Modes as_read = without(input.modes, touched_by(plan));
  const Modes as_written = shared_with(output.modes, as_read);
  const Modes lines = followed_by(line_modes(input, type), line_modes(output, type));

  // The lanes suit the input, or the output, or they keep out of the cache lines of both.
  Modes best;
  double least_cost = INFINITY;
  for (const Modes& order : {as_read, as_written, ending_with(as_read, without(as_read, lines))}) {
    TileRoom room(plan, order, form);
    room.take_in(without(lines, innermost(order, lanes_of(type))), kTileRows);
    const double cost = copy_cost(input, room.outer, type) + copy_cost(output, room.outer, type);
    if (cost >= least_cost) continue;
    least_cost = cost;
    room.take_in(without(room.outer, lane_modes(room.outer, room.lanes)), kFilledTileRows);
    best = std::move(room.outer);
  }
  return best;
}

Layout layout_between(const Layout& input, const PassPlan& writer, const PassPlan& reader,
                      const Layout* last_output) {
  const ElementType type = writer.first_shape.element;
  Modes modes = input.modes;
  for (const RunStep& step : writer.steps) apply(step, modes);
  Modes read_first_last = shared_with(touched_by(reader), modes);
  std::ranges::reverse(read_first_last);

  // The reader's spectators, with the best for its lanes last. Those that the writer touched most
  // recently are in its last chunk anyway. Better still are lanes that need no transposing at all.
  Modes spectators = without(modes, read_first_last);
  for (const RunStep& step : writer.steps) spectators = ending_with(spectators, step.operand);
  const Modes unchanged = suffix_within(input.modes, without(spectators, touched_by(writer)));
  const Modes final = last_output ? suffix_within(last_output->modes, spectators) : Modes();
  if (volume(final) >= lanes_of(type)) {
    spectators = ending_with(spectators, final);
  } else if (volume(unchanged) >= lanes_of(type)) {
    spectators = ending_with(spectators, unchanged);
  } else if (last_output) {
    spectators = ending_with(spectators, without(spectators, line_modes(*last_output, type)));
  }

  // So the reader finds each chunk, and each tile, in one stretch of memory.
  const Modes lanes = lane_modes(spectators, lanes_of(type));
  return Layout::dense(
      followed_by(followed_by(without(spectators, lanes), read_first_last), lanes));
}

}  // namespace harrow
