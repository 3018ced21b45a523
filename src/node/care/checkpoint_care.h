// Protects again the checkpoints that have lost shards, so that two more failures can be survived.
// It matters for those that last: a paused job's, the slice-invariant one, and any whose successor
// is minutes away. It also moves shards that are badly placed. No job ever waits for it.
//
// Each round asks the holders of every checkpoint which shards they have. So a wiped or old disk is
// found whenever it struck, and whoever was the repairer then. The captures that lack most are
// mended first. The rest of the work gets a short turn in each round, the longest due first:
// captures whose repair has failed, and reading the others through.
//
// The captures of a large checkpoint are rebuilt and moved by their holders, side by side
// (rebuilds.h). The repairer mends such a one itself only after they have failed.
//
// Only a capture's holders change, and whether it is lost, by compare-and-swap on the manifest, so
// a checkpoint that was superseded meanwhile never comes back. It has a thread of its own, since a
// capture may be large.
#pragma once

#include <atomic>
#include <set>
#include <thread>

#include "ledger/nodes/live_nodes.h"
#include "node/care/rebuilds.h"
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
  // What is known of one capture.
  struct Watch {
    Clock::time_point due;  // For being read through, or tried again.
    bool suspect = false;  // Another of its checkpoint was damaged, and it has not been read since.
    // How many shards were missing when it could not be mended or moved. With any other number it
    // is tried as if for the first time.
    std::optional<std::size_t> failed_with;
    unsigned failed_rebuilds = 0;  // By other nodes.
  };

  struct Record {
    std::string key;
    std::vector<Watch> watches;      // By rank.
    Clock::time_point search_after;  // For shards that its manifest does not name.
    bool mended = false;             // Since it was last seen whole.
  };

  struct Task {
    CheckpointId checkpoint;
    Rank rank = 0;
    std::size_t missing = 0;
    bool lost = false;  // Too many holders say that they have no file.
    bool urgent = false;
    Clock::time_point due;
  };

  void tend_all(std::stop_token stop);
  std::vector<Task> survey_all(std::stop_token stop);
  void survey(const schedule::Manifest& manifest, Record& record, std::vector<Task>& tasks,
              std::stop_token stop);
  bool adopt_strays(const schedule::Manifest& manifest, const std::vector<ShardStates>& states,
                    Record& record, std::stop_token stop);
  std::size_t count_missing(const CapturePlacement& placement, const ShardStates& states);
  bool hand_out(const store::WornCapture& worn, const ShardStates& states, std::size_t missing,
                const LiveNodes::Snapshot& live);
  void collect_rebuilds(std::stop_token stop);
  void give_up(const Rebuilds::Outcome& outcome, Record& record);
  void commit_rebuilds(const CheckpointId& checkpoint, const std::vector<Rebuilds::Outcome>& mended,
                       const std::vector<Peer>& peers);
  void carry_out(const Task& task, std::stop_token stop);
  bool renew(const Task& task, Entry& entry, schedule::Manifest manifest, std::stop_token stop);
  void record_loss(Entry& entry, schedule::Manifest& manifest, Rank rank, bool lost);
  std::vector<Peer> answering(const LiveNodes::Snapshot& live) const;

  const NodeParts& parts_;
  const LiveNodes& live_;
  std::optional<std::map<CheckpointId, Record>> records_;  // From the first round on.
  std::set<NodeId> silent_, silent_before_;                // In this round, and in the last.
  Rebuilds rebuilds_;
  std::atomic<bool> failed_ = false;
  std::jthread thread_;
};

}  // namespace harrow
