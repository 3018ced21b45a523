#include "execute/dealing/pace_dealer.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "execute/dealing/tunables.h"
#include "plan/memory_bound.h"

namespace harrow {
namespace {

using namespace dealing;

ShareUnits units_of(const Program& program) {
  const std::uint64_t blocks = usual_blocks(program);
  return {blocks * kUnitsPerBlock, blocks};
}

// In whole blocks, since a part of one is of no use.
std::uint64_t most_room(ShareUnits units, BlockShare share) {
  const double blocks = std::ceil(kMostGrowth * units.blocks * share.weight / share.total);
  return std::min<std::uint64_t>(blocks, units.blocks) * kUnitsPerBlock;
}

Effort since(const Effort& now, const Effort& before) {
  return {now.flops - before.flops, now.computing - before.computing, now.time - before.time,
          now.working - before.working, now.bytes_sent - before.bytes_sent};
}

Seconds median_of(std::vector<Seconds> times) {
  std::ranges::sort(times);
  return times[times.size() / 2];
}

// Each member's computing, and the time by which its links then ended later than most members'.
std::vector<Seconds> loads_of(std::span<const Effort> spell) {
  std::vector<Seconds> times(spell.size()), loads;
  std::ranges::transform(spell, times.begin(), &Effort::time);
  const Seconds usual = median_of(times);
  for (const Effort& one : spell) {
    const Seconds late = one.time - std::max(usual, one.computing);
    loads.push_back(one.computing + std::max(late, Seconds{0}));
  }
  return loads;
}

// The largest share of all blocks that one member sends or receives.
double share_moved(const BlockMap& before, const BlockMap& after, std::uint64_t whole) {
  std::uint64_t most = 0;
  for (Rank rank = 0; rank < before.size(); ++rank) {
    const BlockRange old = before.owned(rank, whole), now = after.owned(rank, whole);
    const std::uint64_t begin = std::max(old.begin, now.begin), end = std::min(old.end, now.end);
    most = std::max(most, std::max(old.size(), now.size()) - (end - std::min(begin, end)));
  }
  return static_cast<double>(most) / whole;
}

}  // namespace

bool can_be_dealt_again(const Program& program) {
  return std::ranges::any_of(program.values, &Value::blocked) &&
         std::ranges::none_of(program.values, &Value::on_disk);
}

Bytes memory_for_dealing(const Program& program, BlockShare share) {
  const ShareUnits units = units_of(program);
  return bound_memory(program, {most_room(units, share), units.whole}).total();
}

PaceDealer::PaceDealer(const Program& program, BlockShare share, Bytes allowance,
                       std::function<void(const Weights&)> on_deal)
    : units_(units_of(program)),
      room_(largest_room(program, allowance, units_.whole,
                         units_.whole * share.weight / share.total, most_room(units_, share),
                         kRoomPrecision)),
      on_deal_(std::move(on_deal)) {}

bool PaceDealer::wants_review(const Effort& own) {
  const Effort spell = since(own, reviewed_.empty() ? Effort{} : reviewed_.front());
  return spell.working >= kLeastSpell;
}

void PaceDealer::learn_costs(std::span<const Effort> spell) {
  const double most_flops = std::ranges::max(spell, {}, &Effort::flops).flops;
  const Seconds longest = std::ranges::max(spell, {}, &Effort::time).time;
  if (most_flops == 0 || longest <= Seconds{0}) return;

  const std::vector<Seconds> loads = loads_of(spell);
  const double unexplained = 1 - std::ranges::max(loads) / longest;
  const Seconds least = longest * std::min(unexplained / kWaitingForLinks, 1.0) / most_flops;
  std::vector<Seconds> seen;
  for (std::size_t rank = 0; rank < spell.size(); ++rank) {
    if (spell[rank].flops > 0) seen.push_back(std::max(loads[rank] / spell[rank].flops, least));
  }
  const Seconds usual = median_of(seen);
  if (usual <= Seconds{0}) return;

  const double weight = costs_.empty() ? 1 : kWeightOfSpell;
  costs_.resize(spell.size(), 1);
  for (std::size_t rank = 0, next = 0; rank < spell.size(); ++rank) {
    // One that had no block is given the benefit of the doubt, bit by bit.
    const double cost = spell[rank].flops > 0 ? seen[next++] / usual : 1;
    costs_[rank] = std::lerp(costs_[rank], cost, weight);
  }
}

std::optional<Weights> PaceDealer::deal(std::span<const Effort> efforts, const Weights& present,
                                        Bytes bytes) {
  reviewed_.resize(efforts.size());
  std::vector<Effort> spell(efforts.size());
  std::ranges::transform(efforts, reviewed_, spell.begin(), since);
  std::ranges::copy(efforts, reviewed_.begin());
  learn_costs(spell);
  if (costs_.empty()) return std::nullopt;

  std::vector<MemberCapacity> capacities;
  std::uint64_t rooms = 0;
  for (std::size_t rank = 0; rank < efforts.size(); ++rank) {
    const BlockShare room = efforts[rank].room;
    capacities.push_back({units_.whole * room.weight / room.total, costs_[rank]});
    if (capacities.back().room == 0) return std::nullopt;
    rooms += capacities.back().room;
  }
  if (rooms < units_.whole) return std::nullopt;

  Weights weights = choose_weights(units_, capacities);
  const double kept =
      time_for_blocks(units_, capacities, weights) / time_for_blocks(units_, capacities, present);
  const Effort& busiest = std::ranges::max(spell, {}, &Effort::time);
  const Seconds lost = (1 - kept) * busiest.time;
  lost_ = lost < kLeastGain * busiest.working ? Seconds{} : lost_ + lost;

  const double sent = std::ranges::max(spell, {}, &Effort::bytes_sent).bytes_sent;
  const double rate = std::max(sent / busiest.working.count(), kLeastLinkRate);
  const Seconds move{bytes * share_moved(BlockMap(present), BlockMap(weights), units_.whole) /
                     rate};
  if (lost_ <= move) return std::nullopt;
  lost_ = {};
  return weights;
}

void PaceDealer::dealt(const Weights& weights) {
  if (on_deal_) on_deal_(weights);
}

}  // namespace harrow
