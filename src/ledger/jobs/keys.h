// Where a job's records lie in the ledger: docs/formats/jobs.md.
#pragma once

#include <optional>
#include <string>

#include "base/codec.h"
#include "base/ids.h"
#include "ledger/entries.h"

namespace harrow::job_keys {

inline const std::string kAccepting = "jobs/accepting/";
inline const std::string kUnaccepted = "jobs/unaccepted/";
inline const std::string kRecords = "jobs/record/";
inline const std::string kEnds = "jobs/end/";
inline const std::string kQueue = "jobs/queue/";
inline const std::string kLoans = "jobs/loan/";
inline const std::string kDuties = "jobs/duty/";
inline const std::string kGangs = "jobs/gangs/";
inline const std::string kBlobs = "jobs/blob/";

// Stands, under the accepting node's lease, while a job's first blobs are stored.
inline std::string accepting(const JobId& job) {
  return kAccepting + job.value;
}

// Written with that mark, but under no lease, and deleted once the job exists. So without the mark
// it says that the job was abandoned, and that its files may go.
inline std::string unaccepted(const JobId& job) {
  return kUnaccepted + job.value;
}

// In a cluster that began before format 9: the first id for which that record is sure to be
// written.
inline const std::string kRecordedFrom = "jobs/recorded-from";

// See node/accept/marks.h.
inline std::string marks_fence(const NodeId& node) {
  return "jobs/marks/" + node.value;
}

inline std::string record(const JobId& job) {
  return kRecords + job.value;
}

inline std::string end(const JobId& job) {
  return kEnds + job.value;
}

inline std::string queue(const JobId& job) {
  return kQueue + job.value;
}

inline std::string loan(const JobId& job) {
  return kLoans + job.value;
}

inline std::string gangs(const JobId& job) {
  return kGangs + job.value;
}

inline std::string progress(const JobId& job) {
  return "jobs/progress/" + job.value;
}

inline std::string duties(const NodeId& node) {
  return kDuties + node.value + "/";
}

inline std::string idempotency(const std::string& owner, const std::string& key) {
  return "jobs/key/" + digest(bytes_of(encode(std::pair(owner, key)))).hex();
}

// Written whenever that key of the ledger is freed. Keys share 256 of these.
inline std::string freeing_of(const std::string& key) {
  return "jobs/key-freed/" + key.substr(key.size() - 2);
}

inline std::string idempotency_of(const JobId& job) {
  return "jobs/key-of/" + job.value;
}

// An administrator may give a job any owner, also one with a '/'.
inline std::string tag_of(const std::string& owner) {
  return digest(bytes_of(owner)).hex().substr(0, 32);
}

// These two are counted: see ledger/users/ledger_share.h.
inline std::string jobs_of(const std::string& owner) {
  return "jobs/of/" + tag_of(owner) + "/";
}

inline std::string calls_of(const std::string& owner) {
  return "jobs/call/" + tag_of(owner) + "/";
}

// Outlives its job, so that an attempt that was long on its way cannot bring a deleted job back.
inline std::string call(const std::string& owner, const std::string& call) {
  return calls_of(owner) + digest(bytes_of(call)).hex().substr(0, 32);
}

// All that is under this prefix goes when the job ends.
inline std::string work(const JobId& job) {
  return fmt::format("jobs/work/{}/", job);
}

inline std::string plan_hash(const JobId& job) {
  return work(job) + "plan-hash";
}

inline std::string storage(const JobId& job) {
  return work(job) + "storage";
}

inline std::string fallback(const JobId& job) {
  return work(job) + "fallback";
}

// Holds the job's id. A condition can ask for a key's value, but not for its mere presence.
inline std::string unfinished(const JobId& job) {
  return work(job) + "unfinished";
}

inline std::string epoch(const JobId& job) {
  return work(job) + "epoch";
}

// Stands under the lease of its coordinator's node.
inline std::string coordinated(const JobId& job) {
  return work(job) + "coordinated";
}
inline std::string done_tasks(const JobId& job) {
  return work(job) + "done";
}

// A job that keeps the work of several plans numbers the tasks and checkpoints of each from its own
// Following::key_offset. That takes these bits of the number.
inline constexpr std::uint64_t kKeyOffsetUnit = std::uint64_t{1} << 40, kKeyOffsets = 1 << 16;

inline std::uint64_t key_offset_in(std::uint64_t number) {
  return number & (kKeyOffsets - 1) * kKeyOffsetUnit;
}

// It stands before such a number, so that all the keys of one plan can be deleted at once.
inline std::string plan_tag(std::uint64_t number) {
  const std::uint64_t offset = key_offset_in(number);
  return offset == 0 ? "" : fmt::format("p{}-", offset / kKeyOffsetUnit);
}

// Of a sum, its blob or a checkpoint.
inline std::uint64_t number_in(const std::string& key) {
  return std::stoull(key.substr(key.find_last_not_of("0123456789") + 1));
}

inline std::string sums(const JobId& job) {
  return work(job) + "sum/";
}

inline std::string sum(const JobId& job, std::uint64_t task) {
  return fmt::format("{}{}{:020}", sums(job), plan_tag(task), task);
}

// See listing_sum_files() in blobs.h.
inline std::string dropped_sums(const JobId& job) {
  return work(job) + "dropped-sums";
}

// See worker/saved_totals.h.
inline std::string totals(const JobId& job) {
  return work(job) + "total/";
}

inline std::string checkpoints(const JobId& job) {
  return work(job) + "checkpoint/";
}

inline std::string checkpoint(const JobId& job, std::uint64_t slot) {
  return checkpoints(job) + plan_tag(slot) + std::to_string(slot);
}

// So does all that is under this one.
inline std::string work_blobs(const JobId& job) {
  return fmt::format("{}{}/work/", kBlobs, job);
}

inline std::string submission_blob(const JobId& job) {
  return work_blobs(job) + "submission";
}

// A job may have several plans, each with its own leaves.
inline std::string leaves_blob(const JobId& job, const Digest& plan) {
  return work_blobs(job) + "leaves-" + plan.hex();
}

inline std::string plan_blob(const JobId& job, const Digest& plan) {
  return work_blobs(job) + "plan-" + plan.hex();
}

inline std::string sum_blobs(const JobId& job) {
  return work_blobs(job) + "sum-";
}

inline std::string sum_blob(const JobId& job, std::uint64_t task) {
  return sum_blobs(job) + plan_tag(task) + std::to_string(task);
}

inline std::string result_blob(const JobId& job) {
  return fmt::format("{}{}/result", kBlobs, job);
}

// Stays for good, so that a deleted job differs from one that the ledger has lost.
inline std::string deleted(const JobId& job) {
  return "jobs/deleted/" + job.value;
}

// The job named in `key` right after `prefix`.
inline JobId job_in(const std::string& key, const std::string& prefix) {
  return {key.substr(prefix.size(), key.find('/', prefix.size()) - prefix.size())};
}

}  // namespace harrow::job_keys
