// One node: the ledger's side, the store, the scheduler, the client API and background care, behind
// one port. See docs/node.md.
#pragma once

#include <memory>

#include "node/config.h"

namespace harrow {

class Node {
 public:
  // Listens at once, and joins the cluster in the background. Throws Unavailable.
  explicit Node(NodeConfig config);
  // Leaves the cluster. Whatever it was doing is taken up by others.
  ~Node();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace harrow
