#include "worker/committed_sums.h"

#include "ledger/jobs/keys.h"
#include "schedule/tunables.h"

namespace harrow::schedule {

CommittedSums::CommittedSums(const NodeParts& parts, JobFiles& files, const JobId& job)
    : ledger_(parts.ledger),
      files_(files),
      job_(job),
      scratch_(parts.disk, kInlineBytes),
      fetched_(parts.disk, 0) {}

Content CommittedSums::record_of(std::uint64_t task) {
  const std::string key = job_keys::sum(job_, files_.number_of(task));
  if (next_ == page_.size() || page_[next_].key != key) {
    page_ = ledger_.read_page({job_keys::sums(job_), key, kSumsPerPage}).entries;
    next_ = 0;
  }
  if (next_ == page_.size() || page_[next_].key != key) {
    throw Unavailable("the sum of task {} is not in the ledger: job {} has ended", task, job_);
  }
  return decode<Content>(page_[next_++].value);
}

SumFile CommittedSums::file_of(std::uint64_t task) {
  const Content sum = record_of(task);
  if (!sum.blob) return file_with(sum);
  return {files_.fetch_sum(task, *sum.blob, fetched_), sum.fingerprint};
}

SumFile CommittedSums::file_of_total(const Content& total) {
  if (!total.blob) return file_with(total);
  return {files_.fetch_unlisted(*total.blob, fetched_), total.fingerprint};
}

// One file serves all: making 65,536 would take longer than adding them.
SumFile CommittedSums::file_with(const Content& small) {
  if (!inline_file_) inline_file_ = File::create(scratch_.path());
  inline_file_->write(0, bytes_of(small.bytes));
  inline_file_->resize(small.bytes.size());
  return {scratch_.path(), small.fingerprint};
}

}  // namespace harrow::schedule
