// Keeps three good copies of every blob in the ledger, and every checkpoint whole, so that two more
// failures can be survived, or the loss of a host. Since it follows the live nodes, it also keeps
// their census, and has their hosts surveyed.
//
// Damage on a running node is found by the scrub, which may take long to go round. But a disk that
// has lost one copy has often lost many. So the scrub also samples each holder in turn, and one
// that has lost a copy becomes a suspect, all of whose blobs are checked before the scrub goes on.
//
// One voter is elected for this. Two repairers at once would only waste work: holders change by
// compare-and-swap, and only to nodes that have just checked and synced their copy.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "ledger/jobs/blobs.h"
#include "ledger/nodes/live_nodes.h"
#include "ledger/roles/office.h"
#include "node/care/checkpoint_care.h"
#include "node/survey/surveyor.h"

namespace harrow {

inline constexpr char kRepairerRole[] = "repairer";

// For one thread.
class Repairer {
 public:
  explicit Repairer(const NodeParts& parts);

  // Does what is due, if this node has the office. Throws Unavailable.
  void tend(std::stop_token stop);

 private:
  enum class Repair { kUnchanged, kMoved, kFailed };

  void keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live);
  bool step_aside();
  void leave_office();
  LiveNodes::Snapshot without_dead_holders(LiveNodes::Snapshot live, std::stop_token stop);
  void repair_doubtful(const LiveNodes::Snapshot& live, std::stop_token stop);
  void scrub_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  void check_suspects(const LiveNodes::Snapshot& live, std::stop_token stop);
  void note_loss(const BlobEntry& entry, const NodeId& holder, const LiveNodes::Snapshot& live);
  bool is_current(const BlobEntry& entry);
  void move_some(const std::vector<BlobEntry>& misplaced, const LiveNodes::Snapshot& live,
                 std::stop_token stop);
  Repair repair(const BlobEntry& entry, const LiveNodes::Snapshot& live, std::stop_token stop);

  const NodeParts& parts_;
  Office office_;
  std::optional<LiveNodes> live_;  // These three exist while in office.
  std::optional<CheckpointCare> checkpoints_;
  std::optional<survey::Surveyor> surveyor_;

  std::shared_ptr<const LiveNodes::Snapshot> counted_;  // In the last census.
  std::set<NodeId> unasked_holders_;
  Incarnation trusted_;           // The copies of nodes up to this one have been checked,
  std::set<std::string> failed_;  // but for these entries.
  std::string scrubbed_up_to_;
  std::map<NodeId, BlobEntry> samples_;     // The oldest blob of each holder yet to be sampled.
  std::map<NodeId, std::string> suspects_;  // With the key up to which each has been checked.
  Clock::time_point next_scan_;
  Clock::time_point next_scrub_;
  Clock::time_point next_move_;
};

}  // namespace harrow
