#include "node/care/repair/moves.h"

#include <algorithm>
#include <random>
#include <ranges>

#include "ledger/jobs/keys.h"
#include "node/care/repair/tunables.h"
#include "store/blob_store.h"
#include "store/tunables.h"
#include "wire/placement.h"

namespace harrow::repair {
namespace {

bool takes_copies(const NodeHealth& node) {
  return node.fitness == Fitness::kFit && !node.peer.draining;
}

bool has(const std::vector<NodeId>& nodes, const NodeId& node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

}  // namespace

// What a file's next move has to achieve.
struct Planner::Want {
  const FileState* file = nullptr;
  Need need = Need::kNothing;
  std::vector<const Peer*> kept;  // The holders whose good copies stay.
  const Peer* leaving = nullptr;  // One whose good copy moves.
  bool bars_voters = false;       // That is the last copy off them.

  bool needs_outsider() const {
    const BlobEntry& entry = file->entry;
    return std::ranges::all_of(kept, &Peer::voter) &&
           !entry.key.starts_with(job_keys::sum_blobs(entry.job));
  }

  Crowding crowding(const Peer& place) const {
    return is_in_archive(file->entry.job) ? crowding_in_archive(place, kept)
                                          : crowding_of(place, kept, kBlobCopies);
  }

  bool is_met_by(const Peer& place) const {
    const auto is_there = [&](const Peer* holder) { return holder && holder->id == place.id; };
    if (is_there(leaving) || std::ranges::any_of(kept, is_there)) return false;
    if (bars_voters && place.voter) return false;
    return need != Need::kBetterPlace || crowding(place) < crowding(*leaving);
  }

  // A holder that is away may come back with its copy, so one that has lost its own goes first.
  std::vector<NodeId> holders_with(const NodeId& target) const {
    std::vector<NodeId> holders = file->entry.blob.holders;
    if (has(holders, target)) return holders;
    if (holders.size() < kBlobCopies) {
      holders.push_back(target);
      return holders;
    }
    const auto worth = [&](const NodeId& holder) {
      return std::pair(std::ranges::count(kept, holder, &Peer::id),
                       !file->lacking.contains(holder));
    };
    *std::ranges::min_element(holders, {}, worth) = target;
    return holders;
  }
};

struct Planner::Target {
  const Peer* peer = nullptr;
  bool busy = false;
  Bytes weight = 0;
  Batch batch;

  bool has_room(Bytes more) const {
    return !busy && (batch.empty() || weight + more <= kBatchWeight);
  }
};

Planner::Planner(Health health) : health_(std::move(health)) {
  std::vector<Peer> staying;
  for (const auto& [id, node] : health_) {
    if (node.peer.draining || node.fitness == Fitness::kUnfit) continue;
    staying.push_back(node.peer);
    if (!node.peer.voter) outsiders_.push_back(node.peer);
  }
  outsiders_may_all_fail_ = may_fail_together(outsiders_, staying);

  std::map<std::pair<std::string, bool>, std::map<std::string, std::size_t>> hosts_by_kind;
  for (const auto& [id, node] : health_) {
    if (!takes_copies(node)) continue;
    auto& hosts = hosts_by_kind[{node.peer.rack, node.peer.voter}];
    if (hosts.size() > kBlobCopies && !hosts.contains(node.peer.host)) continue;
    if (hosts[node.peer.host]++ <= kBlobCopies) typical_places_.push_back(node.peer);
  }
}

Need Planner::need_of(const FileState& file) const {
  return want_of(file).need;
}

// As in store/transfer/off_voters.h, voters stand in for failures that the cluster must survive.
// The first try does not count, since it kept to the budget.
bool Planner::waits_for_outsider(const FileState& file) const {
  const auto is_untried = [&](const Peer& node) {
    return std::ranges::count(file.failed_on | std::views::drop(1), node.id) == 0;
  };
  return !outsiders_may_all_fail_ ||
         (file.failures < kRememberedFailures && std::ranges::any_of(outsiders_, is_untried));
}

Planner::Want Planner::want_of(const FileState& file) const {
  std::vector<const Peer*> good;
  for (const NodeId& holder : file.entry.blob.holders) {
    const auto node = health_.find(holder);
    if (node == health_.end() || node->second.fitness == Fitness::kUnfit) continue;
    if (!file.lacking.contains(holder)) good.push_back(&node->second.peer);
  }
  if (good.empty()) return {&file, Need::kSearch};
  if (good.size() == 1) return {&file, Need::kSecondCopy, good};
  if (good.size() < kBlobCopies) return {&file, Need::kThirdCopy, good};

  const auto without = [&](const Peer* holder, Need need) {
    Want want{&file, need, good, holder};
    std::erase(want.kept, holder);
    want.bars_voters = !holder->voter && want.needs_outsider() && waits_for_outsider(file);
    return want;
  };
  for (const Peer* holder : good) {
    if (holder->draining) return without(holder, Need::kRelief);
  }
  for (const Peer* holder : good) {
    Want want = without(holder, Need::kBetterPlace);
    const auto is_better = [&](const Peer& place) { return want.is_met_by(place); };
    if (std::ranges::any_of(typical_places_, is_better)) return want;
  }
  return {&file};
}

std::vector<Batch> Planner::plan(const std::vector<const FileState*>& files,
                                 const std::set<NodeId>& busy, std::uint64_t seed) const {
  std::mt19937_64 random(seed);
  std::vector<Target> targets;
  for (const auto& [id, node] : health_) {
    if (takes_copies(node)) targets.push_back({&node.peer, busy.contains(id)});
  }
  if (std::ranges::all_of(targets, &Target::busy)) return {};
  std::ranges::shuffle(targets, random);

  std::vector<Want> wants;
  wants.reserve(files.size());
  for (const FileState* file : files) wants.push_back(want_of(*file));
  std::ranges::sort(wants, {}, [](const Want& want) {
    return std::tuple(want.need, want.file->failures >= kFailuresToLowerDemands,
                      std::string_view(want.file->entry.key));
  });
  for (const Want& want : wants) {
    Target* target = want.need == Need::kNothing ? nullptr : choose_target(want, targets);
    if (!target) continue;
    const Peer& to = *target->peer;
    target->weight += want.file->entry.blob.size + kWeightOfAFile;
    target->batch.push_back({want.file->entry, to, sources_for(want, random()),
                             want.holders_with(to.id),
                             !to.voter && want.needs_outsider() && want.file->failures > 0});
  }

  std::vector<Batch> batches;
  for (Target& target : targets) {
    if (!target.batch.empty()) batches.push_back(std::move(target.batch));
  }
  return batches;
}

// The least loaded of the best places. Null if none of those has room in its batch.
Planner::Target* Planner::choose_target(const Want& want, std::vector<Target>& targets) {
  const FileState& file = *want.file;
  const Bytes weight = file.entry.blob.size + kWeightOfAFile;
  const bool any_will_do = file.failures >= kFailuresToLowerDemands;
  Target* best = nullptr;
  std::tuple<bool, Crowding, bool, Bytes> least;
  for (Target& target : targets) {
    if (!want.is_met_by(*target.peer)) continue;
    const std::tuple cost(has(file.failed_on, target.peer->id),
                          any_will_do ? Crowding{} : want.crowding(*target.peer),
                          !target.has_room(weight), target.weight);
    if (best && cost >= least) continue;
    best = &target;
    least = cost;
  }
  return best && best->has_room(weight) ? best : nullptr;
}

std::vector<Peer> Planner::sources_for(const Want& want, std::uint64_t seed) const {
  std::minstd_rand random(seed);
  std::vector<Peer> sources;
  for (const NodeId& holder : want.file->entry.blob.holders) {
    if (health_.contains(holder) && !want.file->lacking.contains(holder)) {
      sources.push_back(health_.at(holder).peer);
    }
  }
  std::ranges::shuffle(sources, random);
  std::ranges::sort(sources, {}, [&](const Peer& source) { return health_.at(source.id).fitness; });
  if (want.need != Need::kSearch) return sources;
  std::vector<Health::value_type> others;
  std::sample(health_.begin(), health_.end(), std::back_inserter(others), store::kHintsInAll,
              random);
  for (const auto& [id, node] : others) {
    if (!has(want.file->entry.blob.holders, id)) sources.push_back(node.peer);
  }
  return sources;
}

}  // namespace harrow::repair
