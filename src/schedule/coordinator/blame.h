// Works out why a gang broke, from all that its members reported, and keeps the backoff of the
// nodes that were blamed.
#pragma once

#include <map>
#include <vector>

#include "schedule/coordinator/gang.h"

namespace harrow::schedule {

struct Finding {
  using Cause = Failure::Kind;

  Cause cause = Cause::kGangBroken;  // That means that it is not known.
  std::string message;
  std::vector<NodeRef> culprits;
  std::string missing_input;  // With kInput: see Failure.
};

// How many bad links each node has been an end of.
using LinkRecord = std::map<NodeRef, unsigned>;

// Returns the gravest cause that applies. A cut link does not show which of its
// ends is at fault, so this blames the end that is on more of the gang's cut links, then the one
// with the worse `record`, and otherwise spares `coordinator`. It adds the links to `record`.
Finding examine(const Gang& gang, const NodeId& coordinator, LinkRecord& record);

// The nodes that a job excludes, because they have just failed it. Each is let back after a time
// that doubles if it fails again. None is excluded for good, since the blame may have been wrong.
class NodeBackoff {
 public:
  void add(const NodeRef& node, Seconds now);
  // Without excluding it: a predecessor blamed it, say, and its exclusion is over.
  void add_suspect(const NodeRef& node, Seconds now);
  // Returns whether any was let back.
  bool expire(Seconds now);
  // Clears those that have not failed for long.
  void forget(Seconds now);

  bool contains(const NodeRef& node) const;
  // Excluded now, or not long ago.
  bool suspects(const NodeRef& node) const { return backoffs_.contains(node); }
  std::vector<NodeRef> nodes() const;
  std::vector<NodeRef> suspects() const;  // The latest to fail is last.

 private:
  struct Backoff {
    bool excluded = false;
    Seconds until{};  // Of its last exclusion.
    unsigned strikes = 0;
    std::uint64_t turn = 0;  // Of its last failure, among all.
  };

  std::map<NodeRef, Backoff> backoffs_;
  std::uint64_t failures_ = 0;
};

// `time`, doubled for each repeat, at most twice.
Seconds backed_off(Seconds time, unsigned repeats);

}  // namespace harrow::schedule
