// Draining a node, so that it can be stopped at no cost. An operator only marks it in the ledger.
// The allocator, the membership manager and the repairer each see the mark, and move what is theirs
// to move.
//
// Safety never rests on this: stopping a node too soon is one more failure. All throw Unavailable.
#pragma once

#include "ledger/nodes/membership.h"
#include "schedule/node_parts.h"

namespace harrow {

inline constexpr char kDutyToVote[] = "it votes";

struct Drain {
  bool draining = false;
  std::vector<std::string> duties;  // What the node still has or does, in words.
  bool has_files = false;           // Some of those are shards or copies, which repair moves.

  bool safe_to_stop() const { return draining && duties.empty(); }
};

// May be repeated. Throws Refused if too few nodes would stay. For `call`, see ledger/calls.h.
void start_drain(Ledger& ledger, const NodeId& node, const std::string& call = {});

// Nothing if the node is unknown.
std::optional<Drain> read_drain(const NodeParts& parts, const NodeId& node);

class DrainedMeanwhile : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// For the transaction that records a repair's holders: a drain knows nothing of them until then.
// Throws DrainedMeanwhile if one is being drained, unless `chosen_from` shows that it was kept as
// a last resort.
Condition no_drain_begins(Ledger& ledger, const std::vector<NodeId>& holders,
                          const std::vector<Peer>& chosen_from);

}  // namespace harrow
