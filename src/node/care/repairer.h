// Keeps three good copies of every blob in the ledger, and every checkpoint whole, so that two more
// failures can be survived, or the loss of a host. Since it follows the live nodes, it also keeps
// their census, and has their hosts surveyed.
//
// No kind of work keeps the others waiting for longer than a stretch. In order: blobs that have
// lost holders, those with the fewest left first; blobs whose holders have restarted, first those
// whose files are gone; those whose repair has failed before, in turn; and the scrub.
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

  struct Failure {
    // With any other number, the blob is tried as if for the first time. Empty if its repair was
    // only overtaken by a drain.
    std::optional<std::size_t> live_holders;
    Clock::time_point at;
  };

  // A pass over the blobs of the nodes that have started since `trusted_`.
  struct Recheck {
    Incarnation up_to;
    std::string checked_up_to;
  };

  // The same for those since `searched_`, but it only has them look for their files.
  struct Search {
    Incarnation up_to;
    std::string searched_up_to;
    std::set<NodeId> silent;  // They are left to the recheck.
  };

  struct Silence {
    Incarnation of;
    Clock::time_point until;
  };

  bool goes_on(const std::stop_token& stop) const { return live_ && !stop.stop_requested(); }
  bool do_what_is_due(std::stop_token stop);
  void keep_census(const std::shared_ptr<const LiveNodes::Snapshot>& live);
  void step_aside_if_cut_off(const LiveNodes::Snapshot& live, const std::vector<NodeId>& holders,
                             std::size_t may_be_silent, std::stop_token stop);
  void leave_office();
  LiveNodes::Snapshot without_dead_holders(LiveNodes::Snapshot live, std::stop_token stop);
  void repair_endangered(const LiveNodes::Snapshot& live, std::stop_token stop);
  void search_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  void recheck_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  void retry_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  bool note_failure(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                    std::string_view cause);
  void record_scrub();
  void scrub_some(const LiveNodes::Snapshot& live, std::stop_token stop);
  void check_suspects(const LiveNodes::Snapshot& live, std::stop_token stop);
  void note_loss(const BlobEntry& entry, const NodeId& holder, const LiveNodes::Snapshot& live);
  bool is_current(const BlobEntry& entry);
  void move_some(const std::vector<BlobEntry>& misplaced, const LiveNodes::Snapshot& live,
                 std::stop_token stop);
  std::vector<NodeId> make_whole(const BlobEntry& entry, const LiveNodes::Snapshot& live,
                                 std::stop_token stop);
  Repair repair(const BlobEntry& entry, const LiveNodes::Snapshot& live, std::stop_token stop);

  const NodeParts& parts_;
  Office office_;
  std::optional<LiveNodes> live_;  // These four exist while in office.
  std::optional<HalfDead> half_dead_;
  std::optional<CheckpointCare> checkpoints_;
  std::optional<survey::Surveyor> surveyor_;

  std::shared_ptr<const LiveNodes::Snapshot> counted_;  // In the last census.
  std::set<NodeId> unasked_holders_;
  std::map<NodeId, Silence> silent_;
  Incarnation trusted_;                    // The copies of nodes up to this one have been checked,
  std::map<std::string, Failure> failed_;  // but for these entries.
  std::optional<Recheck> recheck_;
  Incarnation searched_;
  std::optional<Search> search_;
  Bytes scrub_weight_ = 0;  // Of all blobs.
  std::string scrubbed_up_to_;
  Clock::time_point scrub_recorded_at_;  // Or when this round began.
  bool scrub_is_recorded_ = false;
  Seconds time_for_samples_{};
  // Else each holder's oldest. They take turns, since a repair may have just made that copy.
  bool samples_at_random_ = false;
  std::map<NodeId, BlobEntry> samples_;     // A blob of each holder yet to be sampled.
  std::map<NodeId, std::string> suspects_;  // With the key up to which each has been checked.
  Clock::time_point next_scan_;
  Clock::time_point next_retry_;
  Clock::time_point next_scrub_;
  Clock::time_point next_move_;
  Clock::time_point keep_office_until_;
  std::optional<Clock::time_point> failing_since_;  // Since then no turn has come to its end.
};

}  // namespace harrow
