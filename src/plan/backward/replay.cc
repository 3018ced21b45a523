#include "plan/backward/replay.h"

#include <algorithm>
#include <cmath>
#include <utility>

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

Replay::Replay(const Program& forward, Program& target, const SnapshotRoom& room)
    : forward_(forward),
      target_(target),
      gang_size_(room.gang_size),
      narrowness_(room.narrowness),
      room_(room.elements),
      maker_(forward.values.size()),
      user_(forward.values.size(), forward.operations.size()),
      held_(forward.values.size()) {
  for (std::uint32_t number = 0; number < forward.operations.size(); ++number) {
    maker_[result_of(forward.operations[number])] = number;
    for (ValueId input : inputs_of(forward.operations[number])) user_[input] = number;
  }
}

void Replay::obtain(const std::vector<ValueId>& values) {
  const Chain chain = chain_to(values);
  if (chain.empty()) return;
  const std::vector<std::size_t> cuts = choose_cuts(chain);
  std::vector<ValueId> passing;
  auto cut = cuts.begin();
  for (std::size_t place = 0; place < chain.size(); ++place) {
    append_copy(forward_.operations[chain[place]]);
    const ValueId made = result_of(forward_.operations[chain[place]]);
    while (cut != cuts.end() && *cut < place) ++cut;
    const bool crosses_cut = cut != cuts.end() && user_[made] > chain[*cut];
    if (!crosses_cut && std::ranges::count(values, made) == 0) passing.push_back(made);
  }
  let_go(passing);
}

void Replay::let_go(const std::vector<ValueId>& values) {
  for (ValueId value : values) {
    if (std::exchange(held_[value], std::nullopt)) room_ += size_of(value);
  }
}

// On one member.
double Replay::size_of(ValueId id) const {
  const Value& value = forward_.values[id];
  return stored_elements(value) * divide_up(volume(value.block_modes), gang_size_);
}

Replay::Chain Replay::chain_to(const std::vector<ValueId>& values) const {
  Chain chain;
  for (std::vector<ValueId> wanted = values; !wanted.empty();) {
    const ValueId value = wanted.back();
    wanted.pop_back();
    if (held_[value]) continue;
    chain.push_back(maker_[value]);
    for (ValueId input : inputs_of(forward_.operations[chain.back()])) wanted.push_back(input);
  }
  std::ranges::sort(chain);
  return chain;
}

// The places in the chain after which every value that it has made, and not yet used, is kept.
std::vector<std::size_t> Replay::choose_cuts(const Chain& chain) const {
  std::vector<double> made, crossing;  // Up to each place: all the memory, and what is still live.
  double all = 0, live = 0, typical = 0;
  for (const std::uint32_t number : chain) {
    const Operation& operation = forward_.operations[number];
    for (ValueId input : inputs_of(operation)) live -= held_[input] ? 0 : size_of(input);
    const double size = size_of(result_of(operation));
    made.push_back(all += size);
    crossing.push_back(live += size);
    typical += size * live;
  }
  typical /= all;

  std::vector<std::size_t> cuts;
  double room = room_, start = 0;
  const double end = all - crossing.back();  // What is asked for is not a snapshot.
  std::size_t next = 0;
  while (end - start > room) {
    const double snapshots = std::max(1.0, std::floor(room / (narrowness_ * typical)));
    const double stride = (end - start) * first_stretch((end - start) / typical, snapshots);
    std::optional<std::size_t> best;
    for (std::size_t place = next; place < chain.size() && made[place] <= end; ++place) {
      if (made[place] - start < (1 - kSnapshotLeeway) * stride || crossing[place] > room) continue;
      if (best && made[place] - start > (1 + kSnapshotLeeway) * stride) break;
      if (!best || crossing[place] < crossing[*best]) best = place;
    }
    if (!best) return cuts;
    cuts.push_back(*best);
    room -= crossing[*best];
    start = made[*best];
    next = *best + 1;
  }
  for (; next < chain.size(); ++next) cuts.push_back(next);
  return cuts;
}

void Replay::append_copy(const Operation& operation) {
  const ValueId made = result_of(operation);
  held_[made] = target_.values.size();
  room_ -= size_of(made);
  work_ += size_of(made);
  target_.values.push_back(forward_.values[made]);

  Operation& copy = target_.operations.emplace_back(operation);
  if (auto* load = std::get_if<Load>(&copy.action)) {
    load->result = copy_of(made);
  } else if (auto* multiply = std::get_if<Multiply>(&copy.action)) {
    for (ValueId* id : {&multiply->left, &multiply->right, &multiply->result}) *id = copy_of(*id);
  } else {
    Phase& phase = std::get<Phase>(copy.action);
    for (ValueId* id : {&phase.input, &phase.result}) *id = copy_of(*id);
    for (Absorb& step : phase.steps) step.operand = copy_of(step.operand);
  }
}

}  // namespace harrow::backward
