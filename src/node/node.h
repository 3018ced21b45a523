// One node: the ledger's side, the store, the scheduler, the client API and background care, behind
// one port. See docs/node.md.
#pragma once

#include <functional>
#include <memory>

#include "node/config.h"

namespace harrow {

class Node {
 public:
  // Listens at once, and joins the cluster in the background. Throws Unavailable.
  explicit Node(NodeConfig config);
  // Leaves the cluster. Whatever it was doing is taken up by others.
  ~Node();

  // Begins to hand its work and its files to other nodes (care/hand_over.h), and goes on serving.
  // `done` is called from another thread, at the latest when the node ends, with whether it could.
  // Until then that thread calls `data_moves` while it waits for a save, or for files to move.
  void hand_over(std::function<void()> data_moves, std::function<void(bool)> done);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace harrow
