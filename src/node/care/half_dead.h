// Finds the nodes that keep their leases, but pass no large messages. Such a node confirms its
// copies and shards, and yet nobody can read them, so repairs count it as gone.
//
// It only ever has more copies made, so a wrong finding costs nothing but that work.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "ledger/nodes/live_nodes.h"
#include "node/tunables.h"
#include "schedule/node_parts.h"

namespace harrow {

// For any number of threads.
class HalfDead {
 public:
  HalfDead(const NodeParts& parts, const LiveNodes& live);

  bool includes(const NodeId& node) const;
  // Whether half of the others keep missing their echoes, so that the fault may be this node's.
  bool may_include_self() const { return vain_tests_ >= kMissedEchoes; }

 private:
  void test_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  std::vector<Peer> choose(const LiveNodes::Snapshot& live);

  const NodeParts& parts_;
  std::vector<NodeId> untested_;  // In this round.
  Clock::time_point next_round_;
  std::atomic<unsigned> vain_tests_ = 0;  // In a row.
  mutable std::mutex mutex_;
  std::map<NodeId, unsigned> misses_;  // In a row.
  std::jthread thread_;
};

}  // namespace harrow
