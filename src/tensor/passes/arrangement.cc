#include "tensor/passes/arrangement.h"

#include <ranges>

#include "tensor/passes/copy_cost.h"
#include "tensor/passes/tile_fit.h"

namespace harrow {
namespace {

// The copies of a smaller tensor take less time than a search for better ones.
constexpr std::uint64_t kLeastArrangedElements = 1 << 14;

// The last modes of `modes`, as long as they are all among `allowed`.
Modes suffix_within(const Modes& modes, const Modes& allowed) {
  auto first = modes.end();
  while (first != modes.begin() && contains(allowed, first[-1])) --first;
  return {first, modes.end()};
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

struct Arrangement {
  Modes outer;
  double cost = INFINITY;  // Of the copies, for all the lines of both tensors.
};

// Without an `output`, the pass is taken to write what suits it.
Arrangement arrange(const PassPlan& plan, const Layout& input, const Layout* output, RowForm form) {
  const ElementType type = plan.first_shape.element;
  const std::uint64_t line = lanes_of(type);
  const auto cost_with = [&](const Modes& outer) {
    const Tiling tiling{outer, type, form};
    const double writing = output ? cost_of_writing(*output, tiling) : kCostOfLineInSquare;
    return (cost_of_reading(input, tiling) * volume(input.modes) + writing * plan.output_elements) /
           line;
  };
  const Modes as_read = without(input.modes, touched_by(plan));
  const Modes as_written = output ? shared_with(output->modes, as_read) : as_read;
  const Modes lines =
      followed_by(line_modes(input, type), output ? line_modes(*output, type) : Modes());
  Arrangement best;
  const auto consider = [&](const Modes& order) {
    TileRoom room(plan, order, form);
    if (plan.kind == PassKind::kTile) {
      room.take_in(without(lines, innermost(order, line)), kTileRows);
      room.take_in(without(room.outer, lane_modes(room.outer, room.lanes)), kFilledTileRows);
    }
    const double cost = cost_with(room.outer);
    if (cost < best.cost) best = {std::move(room.outer), cost};
  };

  // The lanes suit the input, or the output, or they keep out of the cache lines of both. Where
  // they suit one tensor, the tiles that share the lines of the other may follow each other.
  consider(as_read);
  if (plan.output_elements >= kLeastArrangedElements || as_written != as_read) {
    consider(ending_with(as_read, without(as_read, lines)));
  }
  if (as_written == as_read) return best;
  consider(as_written);
  if (plan.output_elements < kLeastArrangedElements) return best;
  consider(ending_with(as_written, innermost(as_read, line)));
  consider(ending_with(as_read, innermost(as_written, line)));
  return best;
}

// The least room is left in a tile by wide rows. A layout must not depend on the processor.
RowForm widest_form(const PassPlan& plan) {
  return is_real(plan.first_shape.element) ? RowForm() : RowForm{2, true};
}

// The reader finds each chunk, and each tile, in one stretch of memory.
Layout with_lanes_last(const Modes& spectators, const Modes& in_tile, ElementType type) {
  const Modes lanes = lane_modes(spectators, lanes_of(type));
  return Layout::dense(followed_by(followed_by(without(spectators, lanes), in_tile), lanes));
}

}  // namespace

Modes touched_by(const PassPlan& plan) {
  Modes touched;
  for (const RunStep& step : plan.steps) {
    for (Mode mode : step.operand) {
      if (!contains(touched, mode)) touched.push_back(mode);
    }
  }
  return touched;
}

Modes lane_modes(const Modes& order, std::uint64_t lanes) {
  auto first = order.end();
  for (std::uint64_t taken = 1;
       first != order.begin() && taken % lanes != 0 && taken < kRaggedLaneRows * lanes;) {
    taken *= (--first)->size;
  }
  return {first, order.end()};
}

Modes ending_with(const Modes& modes, const Modes& last) {
  return followed_by(without(modes, last), shared_with(last, modes));
}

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
  return arrange(plan, input, &output, form).outer;
}

double cost_of_copies(const PassPlan& plan, const Layout& input, const Layout* output) {
  return arrange(plan, input, output, widest_form(plan)).cost;
}

Layout layout_between(const Layout& input, const PassPlan& writer, const PassPlan& reader,
                      const Layout* last_output) {
  const ElementType type = writer.first_shape.element;
  const std::uint64_t line = lanes_of(type);
  Modes modes = input.modes;
  for (const RunStep& step : writer.steps) apply(step, modes);
  Modes read_first_last = shared_with(touched_by(reader), modes);
  std::ranges::reverse(read_first_last);

  // The reader's spectators, with the best for its lanes last. Those that the writer touched most
  // recently are in its last chunk anyway. Better still are lanes that need no transposing at all.
  Modes recent = without(modes, read_first_last);
  for (const RunStep& step : writer.steps) recent = ending_with(recent, step.operand);
  const Modes untouched = without(recent, touched_by(writer));
  const Modes unchanged = suffix_within(input.modes, untouched);
  const Modes final = last_output ? suffix_within(last_output->modes, recent) : Modes();
  Modes usual = recent;
  if (volume(final) >= line) {
    usual = ending_with(recent, final);
  } else if (volume(unchanged) >= line) {
    usual = ending_with(recent, unchanged);
  } else if (last_output) {
    usual = ending_with(recent, without(recent, line_modes(*last_output, type)));
  }
  Layout best = with_lanes_last(usual, read_first_last, type);
  if (writer.output_elements < kLeastArrangedElements) return best;

  const auto cost_with = [&](const Layout& between) {
    return cost_of_copies(writer, input, &between) + cost_of_copies(reader, between, last_output);
  };
  double least = cost_with(best);
  const auto consider = [&](Layout between) {
    if (const double cost = cost_with(between); cost < least) {
      least = cost;
      best = std::move(between);
    }
  };
  const double elements = volume(input.modes) + 2.0 * volume(modes) + reader.output_elements;
  if (least <= kCostOfLineInSquare * elements / line) return best;

  // Beyond the lanes, the reader's tiles had best follow each other as in its output.
  const Modes as_written = last_output ? shared_with(last_output->modes, recent) : recent;
  for (const Modes& order : {as_written, ending_with(as_written, innermost(recent, line)), recent,
                             ending_with(as_written, shared_with(input.modes, untouched))}) {
    consider(with_lanes_last(order, read_first_last, type));
  }
  consider(Layout::dense(followed_by(as_written, read_first_last)));
  return best;
}

}  // namespace harrow
