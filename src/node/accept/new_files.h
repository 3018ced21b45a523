// The files that a transaction is about to give a job. Each is synced on three nodes first.
#pragma once

#include "node/accept/job_planner.h"
#include "schedule/files/job_files.h"

namespace harrow {

// It takes over the files, and fills in their records, which must outlive it. The caller keeps the
// collectors away. All throw Unavailable, or Corrupt if this node's disk has damaged a file.
class NewFiles {
 public:
  NewFiles(const NodeParts& parts, const JobId& job, std::stop_token stop);

  void put_plan(const PlannedJob& planned, BlobRecord& leaves, BlobRecord& plan);
  // As it arrived, with its options. It is copied by way of `folder`.
  void put_submission(const Upload& upload, const Path& folder, BlobRecord& record);

  // Replaces the holders that have been drained meanwhile. The condition is for the transaction.
  Condition holders_stay();

 private:
  void put(const Path& file, const WritersCheck& check, BlobRecord& record);

  Ledger& ledger_;
  const JobId job_;
  schedule::JobFiles files_;
  const std::vector<Peer> live_ = files_.sample_staying_peers();
  std::vector<BlobRecord*> records_;
};

}  // namespace harrow
