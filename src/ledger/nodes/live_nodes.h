// A local copy of the live nodes, kept current by a watch. It costs a thread and about 300 bytes a
// node, and the ledger one message per change, so only a node that needs it holds one.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <thread>

#include "ledger/nodes/membership.h"

namespace harrow {

class LiveNodes {
 public:
  using Snapshot = std::map<NodeId, LiveNode>;

  // `on_change` runs on this object's thread, after the first reading and whenever it differs.
  explicit LiveNodes(Ledger& ledger, std::function<void()> on_change = {});

  // Null until the ledger has been read once. While it cannot be reached, the last one known.
  std::shared_ptr<const Snapshot> snapshot() const;

 private:
  void follow(std::stop_token stop);
  void publish(Snapshot nodes);

  Ledger& ledger_;
  std::function<void()> on_change_;
  mutable std::mutex mutex_;
  std::shared_ptr<const Snapshot> snapshot_;
  std::jthread thread_;
};

}  // namespace harrow
