// Reports the nodes that keep their leases, but pass no large messages. Such a node confirms its
// copies and shards, and yet nobody can read them. schedule/allocator/health.h gives the verdict.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "ledger/nodes/live_nodes.h"
#include "node/tunables.h"
#include "schedule/node_parts.h"

namespace harrow {

class EchoTest {
 public:
  EchoTest(const NodeParts& parts, const LiveNodes& live);

  // Whether half of the others keep missing their echoes, so that the fault may be this node's.
  bool may_include_self() const { return vain_tests_ >= kMissedEchoes; }

 private:
  void test_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  std::vector<Peer> choose(const LiveNodes::Snapshot& live);
  void report(const LiveNodes::Snapshot& live);

  const NodeParts& parts_;
  std::vector<NodeId> untested_;  // In this round.
  Clock::time_point next_round_;
  std::atomic<unsigned> vain_tests_ = 0;  // In a row.
  std::map<NodeId, unsigned> misses_;     // In a row.
  std::jthread thread_;
};

}  // namespace harrow
