#include "node/care/rebuilds.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "store/transfer/spread.h"
#include "store/tunables.h"
#include "wire/call.h"

namespace harrow {
namespace {

Seconds time_for_one_of(const std::vector<store::WornCapture>& captures) {
  Bytes largest = 0;
  for (const store::WornCapture& worn : captures) largest = std::max(largest, worn.placement.size);
  return store::kGiveUpAfter + store::disk_time(largest);
}

}  // namespace

void Rebuilds::want(const store::WornCapture& worn, std::size_t missing,
                    const std::vector<Peer>& rebuilders) {
  Rebuild& rebuild = rebuilds_[{worn.checkpoint, worn.rank}];
  if (rebuild.worn.placement != worn.placement) {
    const auto load = [&](const Peer& peer) { return loads_[peer.id]; };
    rebuild.rebuilder = std::ranges::min(store::in_random_order(rebuilders), {}, load).id;
    rebuild.worn = worn;
    rebuild.worn.ticket = random_word();
    ++loads_[rebuild.rebuilder];
  }
  rebuild.missing = missing;
  rebuild.wanted = true;
}

bool Rebuilds::keep(const store::WornCapture& worn) {
  const auto found = rebuilds_.find({worn.checkpoint, worn.rank});
  if (found == rebuilds_.end() || found->second.worn.placement != worn.placement) return false;
  found->second.wanted = true;
  return true;
}

std::map<NodeId, store::RebuildCaptures> Rebuilds::requests() {
  std::erase_if(rebuilds_, [](const auto& one) { return !one.second.wanted; });
  std::vector<Rebuild*> in_order;
  for (auto& [capture, rebuild] : rebuilds_) in_order.push_back(&rebuild);
  std::ranges::stable_sort(in_order, std::greater(), &Rebuild::missing);
  std::map<NodeId, store::RebuildCaptures> requests;
  loads_.clear();
  for (Rebuild* rebuild : in_order) {
    rebuild->wanted = false;
    requests[rebuild->rebuilder].captures.push_back(rebuild->worn);
    ++loads_[rebuild->rebuilder];
  }
  std::erase_if(advanced_at_, [&](const auto& one) { return !requests.contains(one.first); });
  return requests;
}

std::vector<Rebuilds::Outcome> Rebuilds::ask(HttpClient& client, const std::vector<Peer>& live,
                                             std::stop_token stop) {
  const std::map<NodeId, store::RebuildCaptures> by_node = requests();
  std::vector<NodeId> asked;
  std::vector<Address> addresses;
  for (const Peer& peer : live) {
    if (!by_node.contains(peer.id)) continue;
    asked.push_back(peer.id);
    addresses.push_back(peer.address);
  }
  const auto request = [&](std::size_t i) {
    return store::RebuildCaptures{asked[i], by_node.at(asked[i]).captures, live};
  };
  auto answers = call_each(client, addresses, request, {store::kShardPatience, std::move(stop)});
  std::map<NodeId, std::optional<store::RebuildCaptures::Reply>> replies;
  for (std::size_t i = 0; i < asked.size(); ++i) replies[asked[i]] = std::move(answers[i].reply);

  const Clock::time_point now = Clock::now();
  std::vector<Outcome> outcomes;
  for (const auto& [node, wanted] : by_node) {
    const auto& finished = replies[node];
    if (!advanced_at_.contains(node) || (finished && !finished->empty())) advanced_at_[node] = now;
    const bool given_up = !finished || now - advanced_at_[node] > time_for_one_of(wanted.captures);
    if (given_up) advanced_at_.erase(node);
    for (const store::WornCapture& worn : wanted.captures) {
      if (given_up) {
        outcomes.push_back({worn});
      } else if (finished->contains(worn.ticket)) {
        outcomes.push_back({worn, finished->at(worn.ticket)});
      }
    }
  }
  return outcomes;
}

}  // namespace harrow
