#include "store/transfer/off_voters.h"

#include <algorithm>

#include "wire/placement.h"

namespace harrow::store {
namespace {

// It takes the place of the most crowded holder.
std::vector<NodeId> with_newcomer(std::vector<NodeId> holders, const NodeId& newcomer,
                                  const std::vector<Peer>& all) {
  const auto place = [&](const NodeId& id) { return &*std::ranges::find(all, id, &Peer::id); };
  const auto crowding = [&](const NodeId& holder) {
    std::vector others{place(newcomer)};
    for (const NodeId& other : holders) {
      if (other != holder) others.push_back(place(other));
    }
    return crowding_of(*place(holder), others, holders.size());
  };
  *std::ranges::max_element(holders, {}, crowding) = newcomer;
  return holders;
}

}  // namespace

std::vector<NodeId> with_one_off_voters(HttpClient& client, const SpreadTask& task,
                                        const SpreadResult& done,
                                        const std::function<HttpCall(const Peer&)>& beyond_budget,
                                        const std::function<bool()>& voters_are_pledged,
                                        std::stop_token stop) {
  const auto holds_it_off_voters = [&](const Peer& peer) {
    return !peer.voter && std::ranges::count(done.holders, peer.id) > 0;
  };
  if (std::ranges::any_of(done.candidates, holds_it_off_voters)) return done.holders;

  const std::vector<Peer> all = task.all_candidates
                                    ? in_random_order(task.all_candidates(), done.candidates)
                                    : done.candidates;
  std::vector<Peer> staying = all;
  std::erase_if(staying, std::mem_fn(&Peer::draining));
  std::vector<Peer> outsiders = staying;
  std::erase_if(outsiders, std::mem_fn(&Peer::voter));
  const bool is_needed =
      !may_fail_together(outsiders, staying) || (voters_are_pledged && voters_are_pledged());
  // Silent nodes have been waited for once.
  if (!is_needed) {
    std::erase_if(outsiders, [&](const Peer& peer) { return !done.failed.contains(peer.id); });
  }
  const auto request = [&](std::size_t, const Peer& peer) { return beyond_budget(peer); };
  SpreadTask last_resort{1, outsiders, request, task.patience, task.give_up_after};
  last_resort.after_refusal = task.after_refusal;
  const SpreadResult further = spread(client, last_resort, std::move(stop));
  if (!further.holders.empty()) return with_newcomer(done.holders, further.holders.front(), all);
  if (!is_needed) return done.holders;
  throw Unavailable(
      "a file needs a copy outside the ledger, but none of the {} live nodes that do not vote took "
      "one ({})",
      outsiders.size(), further.last_error);
}

}  // namespace harrow::store
