#include "execute/operations/parts.h"

#include <algorithm>
#include <vector>

#include "base/hang_detection/tick.h"
#include "execute/accuracy/guarding.h"
#include "plan/geometry.h"

namespace harrow {
namespace {

void join_replicated(Context& context, const Join& join) {
  Values& values = context.values;
  Part& whole = values.replicated(join.result);
  const std::uint64_t elements = volume(context.program.values[join.parts.front()].modes);
  std::vector<Part> parts;
  for (const ValueId id : join.parts) {
    const Part& part = values.replicated(id);
    std::byte* place = whole.data + parts.size() * values.bytes(elements);
    hang_detection::copy_ticking(part.data, values.bytes(elements), place);
    parts.push_back({place, part.magnitude});
  }
  whole.magnitude = unify_sealed(context, parts, elements);
}

// Each piece keeps its place in the pool, its exponent and its seal.
void join_blocked(Context& context, const Join& join) {
  Values& values = context.values;
  Share& whole = values.start_share(join.result);
  for (std::size_t number = 0; number < join.parts.size(); ++number) {
    HARROW_CHECK(!values.kept(join.parts[number]));
    Share& part = values.share(join.parts[number]);
    for (std::uint64_t block = whole.blocks.begin; block < whole.blocks.end; ++block) {
      std::ranges::move(part.block(block),
                        whole.block(block).subspan(number * part.pieces_per_block).begin());
      hang_detection::tick();
    }
    values.release(join.parts[number]);
  }
}

}  // namespace

// A magnitude serves for any part of its elements, but for the seal. The part gets its own, and
// inherits any imbalance of the whole.
void execute_take(Context& context, const Take& take) {
  Values& values = context.values;
  const Modes& layout = context.program.values[take.input].modes;
  const Modes& rest = context.program.values[take.result].modes;
  const Part& whole = values.replicated(take.input);
  Part& part = values.replicated(take.result);
  const std::byte* start = whole.data + values.bytes(Projection(take.fixed, layout)(take.part));
  const Projection offset(rest, layout);
  const std::uint64_t elements = volume(rest), row = offset.contiguous();
  for (std::uint64_t element = 0; element < elements; element += row) {
    hang_detection::copy_ticking(start + values.bytes(offset(element)), values.bytes(row),
                                 part.data + values.bytes(element));
  }
  part.magnitude = whole.magnitude;
  if (!is_guarded(context)) return;
  Part as_it_is = whole;
  seal_part(context, as_it_is, volume(layout));
  seal_part(context, part, elements);
  part.magnitude.seal += whole.magnitude.seal - as_it_is.magnitude.seal;
}

void execute_join(Context& context, const Join& join) {
  context.program.values[join.result].blocked() ? join_blocked(context, join)
                                                : join_replicated(context, join);
}

}  // namespace harrow
