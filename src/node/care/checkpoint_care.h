// Protects again the checkpoints that have lost shards, so that two more failures can be survived.
// It matters for those that last: a paused job's, the slice-invariant one, and any whose successor
// is minutes away. It also moves shards that are badly placed. No job ever waits for it.
//
// Only a capture's holders change, by compare-and-swap on the manifest, so a checkpoint that was
// superseded meanwhile never comes back. It has a thread of its own, since a capture may be large.
#pragma once

#include <atomic>
#include <thread>

#include "ledger/nodes/live_nodes.h"
#include "schedule/messages.h"
#include "schedule/node_parts.h"

namespace harrow {

// The unfinished jobs that have had a gang, and so may have checkpoints.
std::vector<JobId> started_jobs(Ledger& ledger);

class CheckpointCare {
 public:
  CheckpointCare(const NodeParts& parts, const LiveNodes& live);

  // Whether a repair has failed, since the last call, that another node might manage.
  bool take_failure() { return failed_.exchange(false); }

 private:
  // What is known of a checkpoint that has been seen in the ledger.
  struct Inspection {
    Incarnation trusted;          // The shards of nodes up to this one were good
    Clock::time_point at;         // at this time.
    Clock::time_point next_move;  // After one that failed.
  };

  void tend_all(std::stop_token stop);
  Inspection tend(const Entry& entry, schedule::Manifest manifest, Inspection last,
                  std::stop_token stop);
  bool renew(schedule::Manifest& manifest, Rank rank, const LiveNodes::Snapshot& nodes,
             std::stop_token stop);

  const NodeParts& parts_;
  const LiveNodes& live_;
  std::map<CheckpointId, Inspection> inspections_;
  std::atomic<bool> failed_ = false;
  std::jthread thread_;
};

}  // namespace harrow
