#include "node/accept/node_recall.h"

#include <spdlog/spdlog.h>

#include "base/hang_detection/watched_thread.h"
#include "base/rest.h"
#include "ledger/jobs/keys.h"
#include "ledger/jobs/status.h"
#include "ledger/nodes/full_disks.h"
#include "node/accept/planning_memory.h"
#include "node/tunables.h"

namespace harrow {
namespace {

std::string key_of(const NodeId& node) {
  return job_keys::kWanted + node.value;
}

std::string rest_key(const std::string& user) {
  return "jobs/recalled-for/" + user;
}

HttpError not_users_turn(const std::string& user) {
  return HttpError(429,
                   "this node is computing, and a node has just been taken from its job to plan "
                   "another network of {}; try again shortly",
                   user);
}

}  // namespace

bool many_could_plan(Ledger& ledger, Bytes memory) {
  std::set<NodeId> busy = read_full_disks(ledger);  // These may have no room for the upload.
  for (const auto& [node, jobs] : read_jobs_by_node(ledger)) busy.insert(node);
  ledger.scan(job_keys::kPlanning, [&](const Entry& mark) {
    busy.insert({mark.key.substr(job_keys::kPlanning.size())});
  });
  std::size_t large_enough = 0, free = 0;
  for (const NodeStatus& node : read_all_nodes(ledger)) {
    const NodeProfile& profile = node.profile;
    if (!node.alive || profile.draining || most_planning_memory(profile.memory_cap) < memory) {
      continue;
    }
    ++large_enough;
    free += !busy.contains(profile.id);
  }
  return free > 0 && free * kNodesPerIdlePlanner >= large_enough;
}

// Of two that begin together, at least one sees the other the second time.
NodeRecall::NodeRecall(Marks& marks, const std::optional<LiveNode>& self, const Caller& caller)
    : marks_(marks), user_(caller.owner) {
  if (!self) throw Unavailable("this node has lost touch with the cluster; try another");
  self_ = self->profile.id;
  if (!is_users_turn()) throw not_users_turn(user_);
  try {
    if (!marks.set(*self, key_of(self_), encode(user_))) {
      throw Unavailable("this node has lost touch with the cluster; try another");
    }
    if (!is_users_turn()) throw not_users_turn(user_);
  } catch (const Error&) {
    withdraw();
    throw;
  }
  spdlog::info("asking to be recalled, for the memory to plan a network of {}", user_);
}

NodeRecall::~NodeRecall() {
  withdraw();
}

bool NodeRecall::wait_for(GangMemory& memory, std::stop_token stop) const {
  do {
    hang_detection::beat();
    if (Clock::now() - began_ > kRecallPatience || !rest(kRecallPollInterval, stop)) return false;
  } while (memory.has_gang());
  return true;
}

bool NodeRecall::is_users_turn() const {
  bool has_another = false;
  marks_.ledger().scan(job_keys::kWanted, [&](const Entry& mark) {
    has_another |= mark.key != key_of(self_) && mark.value == encode(user_);
  });
  return !has_another && !marks_.ledger().get(rest_key(user_));
}

void NodeRecall::withdraw() {
  try {
    Ledger& ledger = marks_.ledger();
    const Seconds away =
        std::clamp<Seconds>(Clock::now() - began_, kLeastRestAfterRecall, kMostRestAfterRecall);
    const LeaseId lease = ledger.grant_lease(std::chrono::ceil<std::chrono::seconds>(away));
    ledger.commit({.puts = {{rest_key(user_), "", lease}}});
  } catch (const Error& error) {
    spdlog::debug("{} may have another node recalled at once: {}", user_, error.what());
  }
  marks_.remove(self_, key_of(self_));
}

}  // namespace harrow
