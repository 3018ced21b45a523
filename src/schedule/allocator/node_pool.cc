#include "schedule/allocator/node_pool.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "schedule/sort_by_key.h"

namespace harrow::schedule {
namespace {

// A job whose own gangs still run has lost nothing yet. No work is thrown away for a drain.
Haste haste_of(const Applicant& waiting) {
  if (waiting.only_displaced()) return Haste::kNobody;
  return waiting.urgent() && waiting.loan.recalled.empty() ? Haste::kStruckJob : Haste::kWaitingJob;
}

}  // namespace

NodePool::NodePool(std::vector<Applicant>& jobs, const Capacity& capacity, const NodeId& allocator,
                   const std::set<NodeId>& planners)
    : capacity_(capacity) {
  std::set<const LiveNode*> lent;
  std::map<std::string_view, double> busy_threads;
  // The jobs that come last are the first to give up their surplus.
  for (auto job = jobs.rbegin(); job != jobs.rend(); ++job) {
    const auto add = [&](const NodeRef& ref, std::size_t place, bool offered) {
      const LiveNode* node = find_live(capacity.nodes(), ref);
      if (!node) return;  // It is being drained.
      lent.insert(node);
      busy_threads[node->profile.host] += node->profile.threads;
      if (offered) offers_.push_back({node, &*job, place});
    };
    for (const NodeRef& node : job->loan.recalled) add(node, 0, true);
    const std::size_t kept = job->running() ? job->need() : 0;
    std::size_t place = 0;
    for (const Borrowed& one : job->in_order_of_keeping()) {
      ++place;
      add(one.node, job->uses(one.node) || !job->running() ? place : 0, place > kept);
    }
  }
  NodeList idle;
  for (const auto& [id, node] : capacity.nodes()) {
    if (!lent.contains(&node)) idle.push_back(&node);
  }
  offer_idle(std::move(idle), busy_threads, allocator, planners);
  unclaimed_ = offers_.size();
}

// Nodes that are planning come last, since a gang would slow their searches, or end them for want
// of memory. Before them come the allocator's node, those on crowded hosts and those with much
// memory. Nodes that are equally good go rack by rack, the emptiest first, so that a gang spans
// few.
void NodePool::offer_idle(NodeList idle, const std::map<std::string_view, double>& busy_threads,
                          const NodeId& allocator, const std::set<NodeId>& planners) {
  std::map<std::string_view, std::size_t> in_rack;
  for (const LiveNode* node : idle) ++in_rack[node->profile.rack];
  sort_by_key(idle, std::greater(), [&](const LiveNode* node) {
    return std::pair(in_rack[node->profile.rack], std::string_view(node->profile.rack));
  });
  std::map<std::string_view, double> threads = busy_threads;
  std::multimap<std::tuple<bool, bool, double, Bytes>, const LiveNode*> ranked;
  for (const LiveNode* node : idle) {
    const NodeProfile& its = node->profile;
    const double crowding = (threads[its.host] += its.threads) / std::max(its.host_cores, 1u);
    ranked.emplace(
        std::tuple(planners.contains(its.id), its.id == allocator, crowding, its.memory_cap), node);
  }
  std::size_t tier = 0;
  for (auto at = ranked.begin(); at != ranked.end(); ++at) {
    if (at != ranked.begin() && std::prev(at)->first != at->first) ++tier;
    offers_.push_back({.node = at->second, .tier = tier});
  }
}

bool NodePool::suits(const Applicant& job, const LiveNode& node) const {
  if (!job.can_use(node) || (!job.takes_full_nodes && capacity_.is_full(node.profile.id)))
    return false;
  if (job.takes_suspects == Suspects::kNone) return capacity_.doubt(job, ref_of(node)) == 0;
  if (job.takes_suspects == Suspects::kAll || !capacity_.is_failing(ref_of(node))) return true;
  return job.takes_suspects == Suspects::kUnlessFailingInQuarantine &&
         !capacity_.is_quarantined(ref_of(node));
}

bool NodePool::suits(const Applicant& job, const NodeRef& node) const {
  return suits(job, capacity_.nodes().at(node.id));
}

GangCapacity NodePool::room_for(const Applicant& job) const {
  GangCapacity room(job.entry->shape);
  for (const Offer& offer : offers_) {
    if (!offer.claimed && suits(job, *offer.node)) room.add(offer.node->profile.memory_cap);
  }
  return room;
}

// Nothing cuts such a save short, so a job that is promised a resume looks elsewhere first.
bool NodePool::is_saving_for_a_notice(const Offer& offer) {
  return offer.holder && offer.holder->saves_for_a_notice &&
         offer.holder->uses(ref_of(*offer.node));
}

// Suspects come last, the latest to fail the job last of all, so that every node is tried before
// any is tried again. Of the others, it takes those that it can have soonest; and of those, the
// ones whose disks could add up its sums, and whose memory holds an equal part.
auto NodePool::cost(const Applicant& job, const Offer& offer) const {
  enum Source { kOwn, kIdle, kUnused, kBeyondShare, kWithinShare, kSavingForANotice };
  const Source source = offer.holder == &job                            ? kOwn
                        : !offer.holder                                 ? kIdle
                        : job.urgent() && is_saving_for_a_notice(offer) ? kSavingForANotice
                        : offer.place == 0                              ? kUnused
                        : offer.place > offer.holder->target            ? kBeyondShare
                                                                        : kWithinShare;
  const NodeProfile& node = offer.node->profile;
  const JobShape& shape = job.entry->shape;
  const Bytes ample_disk = (shape.runs > 1 ? 3 : 2) * shape.result_bytes + shape.sum_bytes;
  return std::tuple(capacity_.doubt(job, ref_of(*offer.node)), capacity_.is_full(node.id), source,
                    !has_disk(node, ample_disk),
                    !has_even_room(shape, node.memory_cap, shape.gang_size), offer.tier);
}

// Links between racks are scarce. So first come the racks that the job has, the one where it has
// most first; then the tightest that holds all that it lacks; and then the largest.
void NodePool::sort_by_rack(const Applicant& job, std::vector<Offer*>& offers) {
  std::map<std::string_view, std::int64_t> own, offered;
  for (const Offer* offer : offers) ++offered[offer->node->profile.rack];
  if (offered.size() == 1) return;
  for (const Borrowed& one : job.loan.nodes) ++own[one.rack];
  const auto lacking = static_cast<std::int64_t>(std::max(job.target, job.need())) -
                       static_cast<std::int64_t>(job.held());
  sort_by_key(offers, std::greater(), [&](const Offer* offer) {
    const std::string_view rack = offer->node->profile.rack;
    const std::int64_t free = offered[rack];
    return std::tuple(own[rack], free >= lacking, free >= lacking ? -free : free, rack);
  });
}

template <typename Wanted>
std::vector<NodePool::Offer*> NodePool::best_first(const Applicant& job, Wanted wanted) {
  std::map<decltype(cost(job, Offer{})), std::vector<Offer*>> by_cost;
  for (Offer& offer : offers_) {
    if (!offer.claimed && wanted(offer)) by_cost[cost(job, offer)].push_back(&offer);
  }
  std::vector<Offer*> sorted;
  for (auto& [its_cost, some] : by_cost) {
    if (!some.front()->holder) sort_by_rack(job, some);
    sorted.insert(sorted.end(), some.begin(), some.end());
  }
  return sorted;
}

std::vector<NodePool::Offer*> NodePool::claim_offers(const Applicant& job, GangCapacity& gang) {
  std::vector<Offer*> claimed;
  for (Offer* offer : best_first(job, [&](const Offer& one) { return suits(job, *one.node); })) {
    if (job.is_served_by(gang)) break;
    gang.add(offer->node->profile.memory_cap);
    offer->claimed = true;
    claimed.push_back(offer);
  }
  unclaimed_ -= claimed.size();
  return claimed;
}

NodeList NodePool::claim(const Applicant& job) {
  GangCapacity gang(job.entry->shape);
  NodeList nodes;
  for (const Offer* offer : claim_offers(job, gang)) nodes.push_back(offer->node);
  return nodes;
}

void NodePool::release_all() {
  for (Offer& offer : offers_) offer.claimed = false;
  unclaimed_ = offers_.size();
}

bool NodePool::lend_gang(Applicant& job) {
  GangCapacity gang(job.entry->shape);
  const std::vector<Offer*> claimed = claim_offers(job, gang);
  if (!job.is_served_by(gang)) return false;
  // No save is cut short for a job that must wait for another in any case.
  const bool out_of_time =
      haste_of(job) == Haste::kStruckJob && job.out_of_time() &&
      std::ranges::none_of(claimed, [](const Offer* one) { return is_saving_for_a_notice(*one); });
  bool at_hand = true;
  for (const Offer* offer : claimed) {
    Applicant* holder = offer->holder;
    if (!holder || holder == &job) continue;
    at_hand = false;
    // It has to regroup, so it gives up at once all that is beyond its share.
    if (offer->place > 0) holder->recall_down_to(holder->target);
    const bool was_running = holder->running();
    holder->recall(ref_of(*offer->node));
    HARROW_CHECK(holder->running() == was_running);
    holder->loan.haste = std::max(holder->loan.haste, haste_of(job));
    holder->loan.waiter_is_out_of_time |= out_of_time && !holder->saves_for_a_notice;
  }
  if (!at_hand) return false;
  job.recall_down_to(0);
  for (const Offer* offer : claimed) job.lend(*offer->node);
  return true;
}

// No job grows onto the cluster's suspects. But one that has to put up with a suspect may be lent
// others, which its coordinator tries in that one's place.
void NodePool::lend_idle(Applicant& job, std::size_t spares) {
  if (job.held() >= job.target) return;
  const bool needs_one = capacity_.has_suspect(job) && capacity_.needs_suspects(job);
  const auto is_idle = [&](const Offer& one) {
    return !one.holder && !one.claimed && (needs_one || capacity_.is_sound(ref_of(*one.node))) &&
           (job.takes_full_nodes || !capacity_.is_full(one.node->profile.id));
  };
  std::size_t idle = std::ranges::count_if(offers_, is_idle);
  for (Offer* offer :
       best_first(job, [&](const Offer& one) { return is_idle(one) && job.can_use(*one.node); })) {
    if (job.held() == job.target || idle-- <= spares) break;
    offer->claimed = true;
    --unclaimed_;
    job.lend(*offer->node);
  }
}

}  // namespace harrow::schedule
