#include "schedule/coordinator/speeds.h"

#include <algorithm>

#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

BlockWork work_in_spell(const GangMember& member) {
  const BlockWork &now = member.block_work, &before = member.before_spell;
  return {now.flops - before.flops, now.time - before.time, now.without_core - before.without_core};
}

// Of a gang's members on one host.
struct Host {
  std::size_t members = 0;
  std::size_t short_of_cores = 0;

  bool shared() const { return members > 1; }
  bool crowded() const { return shared() && 2 * short_of_cores > members; }
};
using Hosts = std::map<std::string_view, Host>;

Hosts hosts_in_spell(const Gang& gang) {
  Hosts hosts;
  for (const GangMember& member : gang.members) {
    const BlockWork work = work_in_spell(member);
    Host& host = hosts[member.borrowed.host];
    ++host.members;
    host.short_of_cores += work.without_core >= kCrowdedShare * work.time;
  }
  return hosts;
}

// Seconds for each flop in this spell, of the members that did any.
std::map<Rank, double> costs_in_spell(const Gang& gang, const Hosts& hosts) {
  std::map<Rank, double> costs;
  for (Rank rank = 0; rank < gang.size(); ++rank) {
    BlockWork work = work_in_spell(gang.members[rank]);
    if (hosts.at(gang.members[rank].borrowed.host).crowded()) work.time -= work.without_core;
    if (work.flops > 0 && work.time > Seconds{0}) costs[rank] = work.time.count() / work.flops;
  }
  return costs;
}

// These compare the members over the same operations. Reports that arrive in different spells do
// not, where an operation outlasts a spell.
std::map<Rank, double> take_reviewed_costs(Gang& gang) {
  std::map<Rank, double> costs;
  for (const double cost : std::exchange(gang.reviewed_costs, {}))
    costs.emplace(costs.size(), cost);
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
  if (gang.size() == 1 || now - gang.spell_began < kSpell) return;
  const Hosts hosts = hosts_in_spell(gang);
  const std::map<Rank, double> costs =
      gang.dealt.empty() ? costs_in_spell(gang, hosts) : take_reviewed_costs(gang);
  if (costs.size() < 2 || 2 * costs.size() < gang.size()) return;

  const double sound = sound_cost(costs);
  Seconds busiest{};
  for (const auto& [rank, cost] : costs) {
    GangMember& member = gang.members[rank];
    const bool shares_host = hosts.at(member.borrowed.host).shared();
    nodes_[member.borrowed.node].add(cost / sound,
                                     shares_host ? kLeastSlownessOnSharedHost : kNoticeable);
    busiest = std::max(busiest, member.block_work.time);
    member.before_spell = member.block_work;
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
  } else if (worst < kNoticeable) {
    slowness = 1;
  } else if (worst * kLeastLag < slowness) {
    slowness = usual < least_slowness ? 1 : usual;
  }
}

}  // namespace harrow::schedule
