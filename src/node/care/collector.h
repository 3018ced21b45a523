// Removes from this node's disk what no job will ask for again.
//
// It looks at the disk first and asks the ledger afterwards. A file is written only after the
// ledger has said that its job may need it, and a job that has ceased to need a file never needs it
// again. So "not needed" is final for any file already seen, however long either side pauses.
//
// One exception is a surplus or damaged copy of a result, which goes only once three others have
// been confirmed, and not while it is the only one off the voters. The other is a ledger that has
// gone back: see forgotten_jobs.h, known_results.h and ledger/lineage.h.
#pragma once

#include <map>
#include <set>

#include "ledger/jobs/blobs.h"
#include "ledger/lineage.h"
#include "node/care/forgotten_jobs.h"
#include "node/care/known_results.h"
#include "schedule/node_parts.h"

namespace harrow {

// For one thread.
class Collector {
 public:
  // `heard_era` is that of the newest roster that this node has heard of.
  Collector(
      const NodeParts& parts, NodeId self, std::stop_token stop = {},
      std::function<Era()> heard_era = [] { return 0; });

  // Throws Unavailable.
  void collect();

 private:
  using Copies = std::map<JobId, std::vector<LocalBlob>>;

  bool is_due(Seconds age) const;
  void collect_blobs();
  void collect_checkpoints();
  bool all_seem_to_go_on(const Copies& due);
  void ask_about(const Copies& due);
  void remove_unneeded(const JobId& job, const std::vector<LocalBlob>& copies,
                       const BlobNeed& need);
  bool holders_confirm(const JobId& job, const BlobRecord& result);

  const NodeParts& parts_;
  const NodeId self_;
  const std::stop_token stop_;
  const std::function<Era()> heard_era_;
  ForgottenJobs forgotten_;
  KnownResults results_;
  Lineage lineage_;
  std::set<JobId> unfinished_;  // When it last asked about them.
  std::set<NodeId> silent_;     // In this round, which waits for each only once.
  Clock::time_point last_try_;
  std::optional<Clock::time_point> last_round_;  // That was completed.
};

}  // namespace harrow
