#include "schedule/coordinator/speeds.h"

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Seconds for each flop in this spell, of the members that did any.
std::map<Rank, double> costs_in_spell(const Gang& gang) {
  std::map<Rank, double> costs;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    const Seat& seat = gang.seats[rank];
    const double flops = seat.block_work.flops - seat.before_spell.flops;
    const Seconds time = seat.block_work.time - seat.before_spell.time;
    if (flops > 0 && time > Seconds{0}) costs[rank] = time.count() / flops;
  }
  return costs;
}

double sound_cost(const std::map<Rank, double>& costs) {
  std::vector<double> sorted;
  for (const auto& [rank, cost] : costs) sorted.push_back(cost);
  std::ranges::sort(sorted);
  return sorted[static_cast<std::size_t>(kSoundQuantile * sorted.size())];
}

}  // namespace

void Speeds::measure(Gang& gang, Seconds now) {
  if (now - gang.spell_began < kSpell) return;
  const std::map<Rank, double> costs = costs_in_spell(gang);
  if (costs.size() < 2 || 2 * costs.size() < gang.size()) return;

  std::map<std::string_view, std::size_t> on_host;
  for (const Seat& seat : gang.seats) ++on_host[seat.member.host];
  const double sound = sound_cost(costs);
  Seconds busiest{};
  for (const auto& [rank, cost] : costs) {
    Seat& seat = gang.seats[rank];
    const bool shares_host = on_host[seat.member.host] > 1;
    nodes_[seat.member.node].add(cost / sound,
                                 shares_host ? kLeastSlownessOnSharedHost : kLeastSlowness);
    busiest = std::max(busiest, seat.block_work.time);
    seat.before_spell = seat.block_work;
  }
  gang.time_on_blocks = busiest;
  gang.spell_began = now;
}

double Speeds::slowness(const NodeRef& node) const {
  const auto found = nodes_.find(node);
  return found == nodes_.end() ? 1 : found->second.slowness;
}

void Speeds::History::add(double seen, double least_slowness) {
  spells.push_back(seen);
  if (spells.size() > kSpellsToJudge) spells.pop_front();
  if (spells.size() < kSpellsToJudge) return;
  std::vector<double> sorted(spells.begin(), spells.end());
  std::ranges::sort(sorted);
  const double best = sorted.front(), usual = sorted[sorted.size() / 2], worst = sorted.back();
  if (best >= least_slowness && best > slowness) {
    slowness = usual;
  } else if (worst < kLeastSlowness) {
    slowness = 1;
  } else if (worst * kLeastRecovery < slowness) {
    slowness = usual < least_slowness ? 1 : usual;
  }
}

}  // namespace harrow::schedule
