// From an uploaded body to an accepted job: unpack, plan, store, commit (promise 1).
//
// A job exists from one ledger transaction, made after its leaf file and plan are synced on three
// nodes. From before the first copy until that transaction, a mark under this node's lease keeps
// collectors away. The transaction needs the mark, so a job whose copies may have been collected
// can never be created.
#pragma once

#include <optional>
#include <stop_token>

#include "ledger/jobs/lifecycle.h"
#include "node/accept/plan_cache.h"
#include "node/accept/planning_memory.h"
#include "node/accept/submission.h"
#include "node/config.h"
#include "schedule/node_parts.h"

namespace harrow {

struct Upload {
  std::shared_ptr<File> body;
  Checksum checksum = 0;  // Of the body as it arrived.
  Caller caller;
  std::string idempotency_key;  // Empty for none.
  std::string sha256;           // Likewise.
  WallTime arrived_at{};
};

// For one thread: it takes the memory that the node holds back from gangs.
class Acceptance {
 public:
  Acceptance(const NodeConfig& config, const NodeParts& parts);

  // The new job, or the one that the upload's key has already made.
  JobId accept(const Upload& upload, std::stop_token stop);

 private:
  struct Census;

  Census take_census() const;
  JobId accept(const Upload& upload, const Submission& submission, std::stop_token stop);
  NewJob prepare(const Upload& upload, const Submission& submission, const Path& folder,
                 std::stop_token stop);
  Network unpack(const Upload& upload, const Path& leaf_file, const Census& census,
                 PlanningMemory& memory) const;
  Plan plan_job(const Network& network, const Submission& submission, const Census& census,
                const PlanningMemory& memory);
  JobId store_and_commit(NewJob job, const Caller& caller, const Path& folder,
                         std::stop_token stop) const;

  const NodeConfig& config_;
  const NodeParts& parts_;
  PlanCache plans_;
};

}  // namespace harrow
