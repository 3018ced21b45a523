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

// By rank, or none if the spell tells nothing. One that had no block counts as sound.
std::vector<double> costs_in(std::span<const Effort> spell) {
  const double most_flops = std::ranges::max(spell, {}, &Effort::flops).flops;
  const Seconds longest = std::ranges::max(spell, {}, &Effort::time).time;
  if (most_flops == 0 || longest <= Seconds{0}) return {};

  const std::vector<Seconds> loads = loads_of(spell);
  const double unexplained = 1 - std::ranges::max(loads) / longest;
  const Seconds least = longest * std::min(unexplained / kWaitingForLinks, 1.0) / most_flops;
  std::vector<Seconds> seen;
  for (std::size_t rank = 0; rank < spell.size(); ++rank) {
    if (spell[rank].flops > 0) seen.push_back(std::max(loads[rank] / spell[rank].flops, least));
  }
  if (std::ranges::min(seen) <= Seconds{0}) return {};

  const Seconds usual = median_of(seen);
  std::vector<double> costs;
  for (auto next = seen.begin(); const Effort& one : spell)
    costs.push_back(one.flops > 0 ? *next++ / usual : 1);
  return costs;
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

PaceDealer::PaceDealer(const Program& program, BlockShare share, Bytes allowance, News news)
    : units_(units_of(program)),
      room_(largest_room(program, allowance, units_.whole,
                         units_.whole * share.weight / share.total, most_room(units_, share),
                         kRoomPrecision)),
      news_(std::move(news)) {}

bool PaceDealer::wants_review(const Effort& own) {
  const Effort spell = since(own, reviewed_.empty() ? Effort{} : reviewed_.front());
  return spell.working >= kLeastSpell;
}

std::optional<Weights> PaceDealer::deal(std::span<const Effort> efforts, const Weights& present,
                                        Bytes bytes) {
  reviewed_.resize(efforts.size());
  std::vector<Effort> spell(efforts.size());
  std::ranges::transform(efforts, reviewed_, spell.begin(), since);
  std::ranges::copy(efforts, reviewed_.begin());
  const std::vector<double> seen = costs_in(spell);
  if (seen.empty()) return std::nullopt;
  if (news_.on_review) news_.on_review(seen);
  if (costs_.empty()) costs_ = seen;

  std::vector<MemberCapacity> usual, lately;
  std::uint64_t rooms = 0;
  for (std::size_t rank = 0; rank < efforts.size(); ++rank) {
    const std::uint64_t room = units_.whole * efforts[rank].room.weight / efforts[rank].room.total;
    if (room == 0) return std::nullopt;
    rooms += room;
    costs_[rank] = std::lerp(costs_[rank], seen[rank], kWeightOfSpell);
    usual.push_back({room, costs_[rank]});
    lately.push_back({room, seen[rank]});
  }
  if (rooms < units_.whole) return std::nullopt;

  Weights weights = choose_weights(units_, usual);
  const Effort& busiest = std::ranges::max(spell, {}, &Effort::time);
  const auto gain = [&](const std::vector<MemberCapacity>& capacities) {
    return busiest.time * (1 - time_for_blocks(units_, capacities, weights) /
                                   time_for_blocks(units_, capacities, present));
  };
  const bool is_better = gain(usual) >= kLeastGain * busiest.working;
  lost_ = is_better ? std::max(lost_ + gain(lately), Seconds{}) : Seconds{};

  // No link is slower than its traffic has been.
  const Effort& sender = std::ranges::max(efforts, {}, &Effort::bytes_sent);
  if (sender.bytes_sent == 0) return std::nullopt;
  const double moved = bytes * share_moved(BlockMap(present), BlockMap(weights), units_.whole);
  const Seconds move = sender.working * (moved / sender.bytes_sent);
  if (move_factor_ * move >= std::min(lost_, kLongestMove)) return std::nullopt;
  lost_ = {};
  last_move_ = move;
  return weights;
}

void PaceDealer::dealt(const Weights& weights, Seconds took) {
  if (took >= kLeastSpell) move_factor_ = took / std::max(last_move_, kLeastSpell / 2);
  if (news_.on_deal) news_.on_deal(weights);
}

}  // namespace harrow
