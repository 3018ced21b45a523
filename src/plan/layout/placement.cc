#include "plan/layout/placement.h"

#include <algorithm>
#include <array>
#include <map>

#include "plan/geometry.h"
#include "plan/layout/tunables.h"
#include "plan/liveness.h"

namespace harrow::layout {
namespace {

// First fit, in a region that grows when it must.
class Region {
 public:
  std::uint64_t size() const { return size_; }

  std::uint64_t take(std::uint64_t elements) {
    for (auto gap = gaps_.begin(); gap != gaps_.end(); ++gap) {
      const auto [begin, end] = *gap;
      if (end - begin < elements && end != size_) continue;
      gaps_.erase(gap);
      if (begin + elements < end) gaps_[begin + elements] = end;
      size_ = std::max(size_, begin + elements);
      return begin;
    }
    size_ += elements;
    return size_ - elements;
  }

  void give_back(std::uint64_t begin, std::uint64_t elements) {
    std::uint64_t end = begin + elements;
    if (auto after = gaps_.extract(end)) end = after.mapped();
    const auto next = gaps_.lower_bound(begin);
    if (next != gaps_.begin() && std::prev(next)->second == begin) begin = std::prev(next)->first;
    gaps_[begin] = end;
  }

 private:
  std::map<std::uint64_t, std::uint64_t> gaps_;  // From begin to end.
  std::uint64_t size_ = 0;
};

}  // namespace

void place_replicated_values(Program& program) {
  enum { kLarge, kSmall, kKept };
  std::array<Region, 3> regions;
  const Lifetimes lifetimes(program);
  const auto region_of = [&](ValueId id) {
    if (lifetimes.kept(id)) return kKept;
    return stored_elements(program.values[id]) < kSmallValueElements ? kSmall : kLarge;
  };

  for (std::size_t number = 0; number < program.operations.size(); ++number) {
    const Operation& operation = program.operations[number];
    for (ValueId result : results_of(operation)) {
      Value& value = program.values[result];
      if (value.blocked()) continue;
      value.offset = regions[region_of(result)].take(stored_elements(value));
    }
    for (ValueId input : inputs_of(operation)) {
      const Value& value = program.values[input];
      if (value.blocked() || lifetimes.outlives(input, number)) continue;
      regions[region_of(input)].give_back(value.offset, stored_elements(value));
    }
  }

  const std::array<std::uint64_t, 3> bases{0, regions[kLarge].size(),
                                           regions[kLarge].size() + regions[kSmall].size()};
  for (ValueId id = 0; id < program.values.size(); ++id) {
    if (!program.values[id].blocked()) program.values[id].offset += bases[region_of(id)];
  }
  program.replicated_elements = bases[kKept] + regions[kKept].size();
}

DiskPlaces place_on_disk(const Program& program, BlockShare block_share) {
  if (std::ranges::none_of(program.values, &Value::on_disk)) return {};
  const auto bytes = [&](ValueId id) {
    return block_share.most_blocks(volume(program.values[id].block_modes)) *
           block_bytes_on_disk(program.values[id], program.element);
  };
  const Lifetimes lifetimes(program);
  DiskPlaces places;
  Region region;
  for (std::size_t number = 0; number < program.operations.size(); ++number) {
    const auto* copy = std::get_if<Copy>(&program.operations[number].action);
    if (!copy) continue;
    if (program.values[copy->result].on_disk()) {
      places.offsets[copy->result] = region.take(bytes(copy->result));
    } else if (!lifetimes.outlives(copy->input, number)) {
      region.give_back(places.offsets[copy->input], bytes(copy->input));
    }
  }
  places.size = region.size();
  return places;
}

}  // namespace harrow::layout
