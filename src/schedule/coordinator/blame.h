// Why a gang broke, from all that its members said, and which nodes to do without for a while.
#pragma once

#include <map>
#include <vector>

#include "schedule/coordinator/gang.h"

namespace harrow::schedule {

struct Finding {
  enum class Cause {
    kSpinning,
    kDeterministic,
    kLostMembers,
    kOwnTrouble,
    kCheckpoint,
    kRestore,
    kCutLinks,
    kUnknown,
  };

  Cause cause = Cause::kUnknown;
  std::string message;
  std::vector<NodeRef> culprits;
};

// How many bad links each node has been an end of.
using LinkRecord = std::map<NodeRef, unsigned>;

// The first cause that applies, in the order above. Of the two ends of a bad link it blames the one
// with the worse record, which it keeps up, and otherwise spares `coordinator`.
Finding examine(const Gang& gang, const NodeId& coordinator, LinkRecord& record);

// Nodes that failed the job lately. It is forgiving, because it may be wrong about who was at
// fault.
class NodeBackoff {
 public:
  void add(const NodeRef& node, Seconds now);
  // Returns whether any was let back.
  bool expire(Seconds now);

  bool contains(const NodeRef& node) const;
  // Shunned now, or not long ago.
  bool suspects(const NodeRef& node) const { return backoffs_.contains(node); }
  std::vector<NodeRef> nodes() const;

 private:
  struct Backoff {
    bool shunned = false;
    Seconds until{};  // Of its last shunning.
    unsigned strikes = 0;
  };

  std::map<NodeRef, Backoff> backoffs_;
};

// `time`, doubled for each repeat, at most twice.
Seconds backed_off(Seconds time, unsigned repeats);

}  // namespace harrow::schedule
