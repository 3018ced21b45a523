#include "plan/checkpoint_places.h"

#include <algorithm>
#include <numeric>

#include "plan/cost/resuming.h"
#include "plan/liveness.h"
#include "plan/memory_bound.h"
#include "plan/tunables.h"

namespace harrow {
namespace {

// The moment after an operation.
struct Place {
  std::size_t operation = 0;
  Bytes live = 0;  // If every member saved as much as the one that saves most.
  Seconds time{};  // Since the program began.
};

std::vector<Place> places_of(const Program& program, Rank gang_size) {
  const std::vector<double> live = saved_elements(program, gang_size);
  std::vector<Place> places;
  Seconds time{};
  for (std::size_t i = 0; i < live.size(); ++i) {
    time += Seconds(program.operations[i].seconds);
    places.push_back({i, gang_size * static_cast<Bytes>(live[i]) * size_of(program.element), time});
  }
  return places;
}

// Marks the place with the least live data, among those between half an interval after `start` and
// an interval after the first such; and so on from there. The last place is always marked.
void mark_stretch(Program& program, std::span<const Place> places, Seconds start,
                  Seconds interval) {
  while (!places.empty()) {
    std::size_t best = 0;
    while (best + 1 < places.size() && places[best].time - start < interval / 2) ++best;
    const Seconds latest = places[best].time + interval;
    for (std::size_t i = best + 1; i < places.size() && places[i].time <= latest; ++i) {
      if (places[i].live < places[best].live) best = i;
    }
    program.operations[places[best].operation].checkpoint_after = true;
    start = places[best].time;
    places = places.subspan(best + 1);
  }
}

// The longest time without a place of at most `room` bytes.
Seconds longest_unsaved(const std::vector<Place>& places, Bytes room) {
  Seconds longest{}, saved{};
  for (const Place& place : places) {
    longest = std::max(longest, place.time - saved);
    if (place.live <= room) saved = place.time;
  }
  return longest;
}

Bytes largest_marked(const Program& program, Rank gang_size) {
  Bytes largest = 0;
  for (const Place& place : places_of(program, gang_size)) {
    if (program.operations[place.operation].checkpoint_after)
      largest = std::max(largest, place.live);
  }
  return largest;
}

Bytes room_needed(const Plan& plan, Rank gang_size) {
  return std::min(least_checkpoint_room(plan, gang_size), largest_marked(plan.program, gang_size));
}

}  // namespace

void time_operations(Program& program, const CostModel& model, const GangRates& rates) {
  for (std::size_t i = 0; i < program.operations.size(); ++i) {
    program.operations[i].seconds = model.operation(i, rates).time.count();
  }
}

void mark_checkpoints(Program& program, const GangRates& rates, Bytes most, Rank gang_size) {
  for (Operation& operation : program.operations) operation.checkpoint_after = false;
  std::vector<Place> places = places_of(program, gang_size);
  const std::size_t invariant = program.invariant_operations;
  const Seconds slice_start = invariant == 0 ? Seconds{} : places[invariant - 1].time;
  std::erase_if(places, [&](const Place& place) { return place.live > most; });
  if (places.empty()) return;

  const Bytes widest = std::ranges::max(places, {}, &Place::live).live;
  const Seconds interval{rates.mark_interval(widest / size_of(program.element))};
  const auto slice = std::ranges::lower_bound(places, invariant, {}, &Place::operation);
  mark_stretch(program, {places.begin(), slice}, {}, interval);
  mark_stretch(program, {slice, places.end()}, slice_start, interval);
}

Bytes least_checkpoint_room(const Plan& plan, Rank gang_size) {
  const std::vector<Place> places = places_of(plan.program, gang_size);
  const Seconds job_time = std::max(places.back().time, plan.prediction.time);
  const Seconds tolerable = std::max(std::min(kMostUnsavedShare * job_time, kMostUnsavedTime),
                                     2 * longest_unsaved(places, UINT64_MAX));
  std::vector<Bytes> sizes{0};
  for (const Place& place : places) sizes.push_back(place.live);
  std::ranges::sort(sizes);
  return *std::ranges::partition_point(
      sizes, [&](Bytes room) { return longest_unsaved(places, room) > tolerable; });
}

std::optional<Rank> nodes_for_even_checkpoints(const Plan& plan, const CheckpointRoom& room,
                                               Rank most_nodes) {
  const Bytes least = room_needed(plan, 1);
  Rank nodes = plan.min_nodes;
  while (room(nodes) < least) {
    if (++nodes > most_nodes) return std::nullopt;
  }
  return nodes;
}

std::optional<Rank> nodes_for_checkpoints(const Plan& plan, const CheckpointRoom& room,
                                          Rank most_nodes) {
  std::optional<Rank> nodes = nodes_for_even_checkpoints(plan, room, most_nodes);
  while (nodes && room(*nodes) < room_needed(plan, *nodes)) {
    if (++*nodes > most_nodes) return std::nullopt;
  }
  return nodes;
}

bool fit_checkpoints(Plan& plan, const ClusterProfile& profile, const CheckpointRoom& room,
                     Rank most_nodes) {
  if (largest_marked(plan.program, plan.min_nodes) <= room(plan.min_nodes)) return true;
  const std::optional<Rank> nodes = nodes_for_checkpoints(plan, room, most_nodes);
  if (!nodes) return false;
  plan.min_nodes = *nodes;
  plan.gang_size = std::max(plan.gang_size, *nodes);
  mark_checkpoints(plan.program, GangRates(profile, plan.program.element, plan.gang_size),
                   room(*nodes), *nodes);

  const CostModel model(plan.program, profile);
  plan.prediction.checkpoint_bytes = ResumeModel(plan.program, model, profile).largest_checkpoint();
  plan.prediction.peak_node_bytes = bound_memory(plan.program, plan.gang_size).total();
  return true;
}

}  // namespace harrow
