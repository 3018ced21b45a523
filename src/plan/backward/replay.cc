#include "plan/backward/replay.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

#include "base/confinement.h"
#include "plan/backward/tunables.h"
#include "plan/geometry.h"
#include "plan/liveness.h"

namespace harrow::backward {
namespace {

// The share of a chain of so many steps that lies before its first snapshot.
double first_stretch(double steps, double snapshots) {
  double repeats = 1;
  for (double reach = snapshots + 2; reach < steps; ++repeats) {
    reach *= (snapshots + repeats + 2) / (repeats + 1);
  }
  return repeats / (snapshots + 1 + repeats);
}

}  // namespace

// One value of a chain, and the place after it. A *cut* there keeps the values that cross it: those
// that the chain has made and not yet used.
struct Replay::Link {
  ValueId value = 0;
  double made = 0;      // The elements of all values up to here,
  double seconds = 0;   // and their time.
  double crossing = 0;  // Elements.
  double to_write = 0;  // Of those, the ones that are worth writing.
};

std::vector<ForwardValue> forward_values(const Program& forward, Rank gang_size) {
  const auto count = static_cast<std::uint32_t>(forward.operations.size());
  std::vector<ForwardValue> values(forward.values.size());
  for (std::uint32_t number = 0; number < count; ++number) {
    const Operation& operation = forward.operations[number];
    const Value& value = forward.values[result_of(operation)];
    const double blocks = divide_up(volume(value.block_modes), gang_size);
    const double on_disk =
        divide_up(block_bytes_on_disk(value, forward.element), size_of(forward.element));
    values[result_of(operation)] = {.maker = number,
                                    .user = count,
                                    .inputs = inputs_of(operation),
                                    .seconds = operation.seconds,
                                    .elements = blocks * stored_elements(value),
                                    .disk_elements = blocks * on_disk,
                                    .blocked = value.blocked()};
    for (ValueId input : inputs_of(operation)) {
      values[input].user = number;
      values[input].needed = operation.steps > 0;
    }
  }
  return values;
}

Replay::Replay(std::span<const ForwardValue> values, const SnapshotRoom& room)
    : values_(values), room_(room), states_(values.size()) {}

std::vector<ReplayStep> Replay::obtain(const ValueIds& values) {
  heed_confinement();
  using Kind = ReplayStep::Kind;
  const Chain chain = chain_to(values);
  if (chain.empty()) return {};
  const bool saved = chain.back().seconds > room_.remake_seconds;
  const Cuts for_disk = saved ? Cuts{} : cut_for_disk(chain);
  const std::size_t first = for_disk.empty() ? 0 : for_disk.back() + 1;
  const Cuts for_memory = cut_for_memory(chain, first);

  std::vector<ReplayStep> steps;
  double kept_until = 0;  // The time of the last value that is kept.
  for (std::size_t place = 0; place < chain.size(); ++place) {
    const ValueId id = chain[place].value;
    const ForwardValue& value = values_[id];
    State& state = states_[id];
    const auto crosses = [&](const Cuts& cuts) {
      const auto cut = std::ranges::lower_bound(cuts, place);
      return cut != cuts.end() && value.user > values_[chain[*cut].value].maker;
    };
    steps.push_back({state.on_disk ? Kind::kRead : Kind::kMake, id, saved || !value.blocked});
    state.in_memory = crosses(for_memory) || std::ranges::count(values, id) > 0;
    if (state.in_memory) room_.memory -= value.elements;
    const bool written = !state.in_memory && is_worth_writing(id) && crosses(for_disk);
    if (written) {
      steps.push_back({Kind::kWrite, id, false});
      state.on_disk = true;
      room_.disk -= value.disk_elements;
      seconds_ += value.elements * room_.disk_seconds;
    }
    if (saved || !(written || (state.in_memory && value.blocked))) continue;
    const double debt = chain[place].seconds - std::exchange(kept_until, chain[place].seconds);
    state.debt += debt;
    room_.remake_seconds -= debt;
  }
  seconds_ += chain.back().seconds;
  return steps;
}

void Replay::let_go(const ValueIds& values) {
  for (ValueId id : values) {
    const State state = std::exchange(states_[id], {});
    if (state.in_memory) room_.memory += values_[id].elements;
    if (state.on_disk) room_.disk += values_[id].disk_elements;
    room_.remake_seconds += state.debt;
  }
}

bool Replay::is_worth_writing(ValueId id) const {
  return values_[id].blocked && values_[id].needed && !states_[id].on_disk;
}

Replay::Chain Replay::chain_to(const ValueIds& values) const {
  Chain chain;
  for (ValueIds wanted = values; !wanted.empty();) {
    const ValueId id = wanted.back();
    wanted.pop_back();
    if (states_[id].in_memory) continue;
    chain.push_back({id});
    if (!states_[id].on_disk) std::ranges::copy(values_[id].inputs, std::back_inserter(wanted));
  }
  std::ranges::sort(chain, {}, [&](const Link& link) { return values_[link.value].maker; });

  Link sums;
  const auto count_as_crossing = [&](ValueId id, double sign) {
    if (states_[id].in_memory) return;
    sums.crossing += sign * values_[id].elements;
    if (is_worth_writing(id)) sums.to_write += sign * values_[id].disk_elements;
  };
  for (Link& link : chain) {
    const ForwardValue& value = values_[sums.value = link.value];
    if (states_[link.value].on_disk) {
      sums.seconds += value.elements * room_.disk_seconds;
    } else {
      sums.seconds += value.seconds;
      for (ValueId input : value.inputs) count_as_crossing(input, -1);
    }
    count_as_crossing(link.value, 1);
    sums.made += value.elements;
    link = sums;
  }
  return chain;
}

// What is asked for is not a snapshot. The sums are rounded once they pass 2^53, so they alone do
// not tell where the chain ends.
bool Replay::may_cut(const Chain& chain, std::size_t place) {
  return place + 1 < chain.size() && chain[place].made <= chain.back().made - chain.back().crossing;
}

// As many cuts as the disk has room for, unless the stretches already fit in memory, or writing and
// reading would take longer than computing the whole chain again.
Replay::Cuts Replay::cut_for_disk(const Chain& chain) const {
  const double most =
      std::min(room_.disk_share * room_.disk, chain.back().seconds / (2 * room_.disk_seconds));
  if (!(most > 0)) return {};
  const double mean = chain.back().made / chain.size();
  for (double stride = std::max(room_.memory, mean);; stride *= kStrideGrowth) {
    const Cuts cuts = cut_evenly(chain, stride);
    double elements = 0;
    for (const std::size_t cut : cuts) elements += chain[cut].to_write;
    if (elements <= most) return cuts;
  }
}

Replay::Cuts Replay::cut_evenly(const Chain& chain, double stride) const {
  const double end = chain.back().made - chain.back().crossing;
  Cuts cuts;
  for (double start = 0; end - start > stride; start = chain[cuts.back()].made) {
    std::optional<std::size_t> best;
    for (auto place = cuts.empty() ? 0 : cuts.back() + 1; may_cut(chain, place); ++place) {
      const Link& link = chain[place];
      if (link.made - start < (1 - kSnapshotLeeway) * stride || link.to_write == 0) continue;
      if (best && link.made - start > (1 + kSnapshotLeeway) * stride) break;
      if (!best || link.to_write < chain[*best].to_write) best = place;
    }
    if (!best) break;
    cuts.push_back(*best);
  }
  return cuts;
}

Replay::Cuts Replay::cut_for_memory(const Chain& chain, std::size_t first) const {
  double start = first == 0 ? 0 : chain[first - 1].made, typical = 0;
  for (const Link& link : std::span(chain).subspan(first)) {
    typical += values_[link.value].elements * link.crossing / (chain.back().made - start);
  }

  Cuts cuts;
  double room = room_.memory;
  const double end = chain.back().made - chain.back().crossing;
  std::size_t next = first;
  while (end - start > room) {
    const double snapshots = std::max(1.0, std::floor(room / (room_.narrowness * typical)));
    const double stride = (end - start) * first_stretch((end - start) / typical, snapshots);
    std::optional<std::size_t> best;
    for (std::size_t place = next; may_cut(chain, place); ++place) {
      const Link& link = chain[place];
      if (link.made - start < (1 - kSnapshotLeeway) * stride || link.crossing > room) continue;
      if (best && link.made - start > (1 + kSnapshotLeeway) * stride) break;
      if (!best || link.crossing < chain[*best].crossing) best = place;
    }
    if (!best) return cuts;
    cuts.push_back(*best);
    room -= chain[*best].crossing;
    start = chain[*best].made;
    next = *best + 1;
  }
  for (; next < chain.size(); ++next) cuts.push_back(next);
  return cuts;
}

}  // namespace harrow::backward
