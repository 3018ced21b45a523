// Removes from this node's disk what no job will ask for again.
//
// It looks at the disk first and asks the ledger afterwards. A file is written only after the
// ledger has said that its job may need it, and a job that has ceased to need a file never needs it
// again. So "not needed" is final for any file already seen, however long either side pauses.
//
// A file goes only on a record: its job has ended, was deleted or was abandoned, or has gone on to
// a later checkpoint. The files of a job that the ledger does not know stay, since a ledger that
// has gone back may only have lost it. A surplus or damaged copy of a result goes only once three
// others have been confirmed, and not while it is the only one off the voters.
#pragma once

#include <map>
#include <set>

#include "ledger/jobs/blobs.h"
#include "schedule/node_parts.h"

namespace harrow {

// For one thread.
class Collector {
 public:
  Collector(const NodeParts& parts, NodeId self, std::stop_token stop = {});

  // Throws Unavailable.
  void collect();

 private:
  using Copies = std::map<JobId, std::vector<LocalBlob>>;

  bool is_due(Seconds age) const;
  void collect_blobs();
  void collect_checkpoints();
  bool all_seem_to_go_on(const Copies& due);
  void remove_dropped_sums(const Copies& due);
  void ask_about(const Copies& due);
  bool is_accounted_for(const JobId& job, const BlobNeed& need);
  bool disk_knows_better(const JobId& job, const BlobNeed& need);
  void remove_unneeded(const JobId& job, const std::vector<LocalBlob>& copies,
                       const BlobNeed& need);
  bool holders_confirm(const JobId& job, const BlobRecord& result);

  const NodeParts& parts_;
  const NodeId self_;
  const std::stop_token stop_;
  std::set<JobId> reported_;
  std::set<JobId> unfinished_;  // When it last asked about them.
  std::set<NodeId> silent_;     // In this round, which waits for each only once.
  Clock::time_point last_try_;
  std::optional<Clock::time_point> last_round_;  // That was completed.
};

}  // namespace harrow
