#include "execute/batch.h"

#include <algorithm>

#include "execute/operations/collect.h"
#include "execute/tunables.h"
#include "plan/tunables.h"
#include "tensor/dither.h"

namespace harrow {
namespace {

std::uint64_t most_held(const Program& program) {
  const Value& result = program.values[program.result];
  if (result.blocked()) return 0;
  // Half, since vectors grow by doubling.
  return kHeldResultBytes / 2 /
         (volume(result.modes) * size_of(program.element) + sizeof(Magnitude));
}

// The plan's times are each slice's share of a node that runs `pools` of them at once.
double slices_in_batch_time(const Program& program, unsigned pools) {
  double seconds = 0;
  for (const Operation& operation :
       std::span(program.operations).subspan(program.invariant_operations)) {
    seconds += operation.seconds / operation.period;
  }
  return seconds > 0 ? kBatchTime.count() / (seconds * pools) : 1;
}

}  // namespace

std::vector<SliceRange> next_batch(const Program& program, SliceRange remaining, unsigned pools) {
  const std::uint64_t period = program.operations[program.invariant_operations].period;
  const double evenly = divide_up(remaining.end - remaining.begin, pools);
  const auto wanted =
      static_cast<std::uint64_t>(std::clamp(slices_in_batch_time(program, pools), 1.0, evenly));
  std::uint64_t length = std::min(round_up(wanted, period), most_held(program) + 1);
  if (length > period) length -= length % period;

  std::vector<SliceRange> batch;
  while (batch.size() < pools && remaining.begin < remaining.end) {
    const std::uint64_t into_period = length >= period ? remaining.begin % period : 0;
    const std::uint64_t end = std::min(remaining.begin - into_period + length, remaining.end);
    batch.push_back({std::exchange(remaining.begin, end), end});
  }
  return batch;
}

void HeldResults::hold(Context& context) {
  const ValueId result = context.program.result;
  const Part& part = context.values.replicated(result);
  const Bytes bytes = context.values.bytes(volume(context.program.values[result].modes));
  elements_.insert(elements_.end(), part.data, part.data + bytes);
  magnitudes_.push_back(part.magnitude);
}

void HeldResults::add_to(RangeSum& sum, Context& context, const SumLayout& layout,
                         std::uint64_t first_slice) {
  const std::uint64_t elements = volume(context.program.values[context.program.result].modes);
  for (std::size_t i = 0; i < magnitudes_.size(); ++i) {
    const Part term{elements_.data() + i * context.values.bytes(elements), magnitudes_[i]};
    const DitherScope of_slice(first_slice + i);
    add_to_sum(context, layout, sum, layout.first_chunk(first_slice + i), term, elements);
  }
  elements_.clear();
  magnitudes_.clear();
}

}  // namespace harrow
