#include "node/accept/new_files.h"

#include "base/file_chunks.h"
#include "schedule/peers.h"

namespace harrow {

NewFiles::NewFiles(const NodeParts& parts, const JobId& job, std::stop_token stop)
    : ledger_(parts.ledger), job_(job), files_(parts, job, {}, std::move(stop)) {}

void NewFiles::put_plan(const PlannedJob& planned, BlobRecord& leaves, BlobRecord& plan) {
  const auto check_leaves = [&](const File& file) {
    LeafReader({file.path(), planned.leaf_identity}).read_through();
  };
  const auto check_plan = [&](const File& file) {
    if (digest_of(file) != planned.job.plan.digest)
      throw Corrupt("this node's disk has damaged the plan");
  };
  put(planned.folder / kLeafFile, check_leaves, leaves);
  put(planned.folder / kPlanFile, check_plan, plan);
}

void NewFiles::put_submission(const Upload& upload, const Path& folder, BlobRecord& record) {
  const std::string line = upload.options.empty() ? "" : std::string(upload.options) + '\n';
  File copy = File::create(folder / "submission");
  copy.write(0, bytes_of(line));
  for_each_chunk(*upload.body, [&](Bytes offset, std::span<const std::byte> chunk) {
    copy.write(line.size() + offset, chunk);
  });
  const auto check = [&](const File& file) {
    if (checksum_of(file, "") != upload.checksum)
      throw Corrupt("this node's disk has damaged the upload");
  };
  put(copy.path(), check, record);
}

void NewFiles::put(const Path& file, const WritersCheck& check, BlobRecord& record) {
  record = record_of(files_.put(file, live_, check));
  records_.push_back(&record);
}

Condition NewFiles::holders_stay() {
  const auto unless_drained = [&] {
    std::set<NodeId> holders;
    for (const BlobRecord* blob : records_)
      holders.insert(blob->holders.begin(), blob->holders.end());
    return while_none_is_drained(ledger_, holders);
  };
  if (const auto condition = unless_drained()) return *condition;
  for (BlobRecord* blob : records_)
    *blob = record_of(files_.leave_drained(stored_blob(job_, *blob)));
  if (const auto condition = unless_drained()) return *condition;
  throw Unavailable("a node was drained while it took the job's files");
}

}  // namespace harrow
