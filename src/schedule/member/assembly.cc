#include "schedule/member/assembly.h"

#include "execute/sum_file.h"
#include "ledger/jobs/keys.h"
#include "schedule/tunables.h"

namespace harrow::schedule {
namespace {

// Hands out the sums in the order of their tasks, holding one page of the ledger at a time.
class CommittedSums {
 public:
  CommittedSums(const NodeParts& parts, JobFiles& files, const JobId& job)
      : ledger_(parts.ledger),
        files_(files),
        job_(job),
        scratch_(parts.disk, kInlineBytes),
        fetched_(parts.disk, 0) {}

  Path file_of(std::uint64_t task) {
    const std::string key = job_keys::sum(job_, task);
    if (next_ == page_.size()) {
      page_ = ledger_.read_page({job_keys::sums(job_), key, kSumsPerPage}).entries;
      next_ = 0;
    }
    if (next_ == page_.size() || page_[next_].key != key) {
      throw Unavailable("the sum of task {} is not in the ledger: job {} has ended", task, job_);
    }
    const auto sum = decode<Content>(page_[next_++].value);
    if (sum.blob) return files_.fetch_once(job_keys::sum_blob(job_, task), fetched_);
    // One file serves all: making 65,536 would take longer than adding them.
    if (!inline_file_) inline_file_ = File::create(scratch_.path());
    inline_file_->write(0, bytes_of(sum.bytes));
    inline_file_->resize(sum.bytes.size());
    return scratch_.path();
  }

 private:
  Ledger& ledger_;
  JobFiles& files_;
  const JobId& job_;
  ScratchFile scratch_;
  ScratchFile fetched_;  // A download takes its own room.
  std::optional<File> inline_file_;
  std::vector<Entry> page_;
  std::size_t next_ = 0;
};

}  // namespace

JobResult assemble(const NodeParts& parts, JobFiles& files, const JobId& job, const Plan& plan,
                   std::uint32_t passes) {
  CommittedSums sums(parts, files, job);
  const auto add_pass = [&](std::uint32_t pass, const ScratchFile& into) {
    const auto file_of = [&](std::uint64_t range) {
      return sums.file_of(pass * plan.ranges() + range);
    };
    return assemble_result(plan, file_of, into.path());
  };

  const Bytes size = sum_file_size(plan, {0, plan.slices});
  const ScratchFile mantissa(parts.disk, 2 * size);  // With the total that it is made from.
  ResultSummary summary = add_pass(0, mantissa);
  if (passes > 1) {
    const ScratchFile perturbed(parts.disk, 2 * size);
    const ResultSummary second = add_pass(1, perturbed);
    const double difference =
        relative_difference(summary, mantissa.path(), second, perturbed.path());
    check_result_file(second, perturbed.path());
    summary.error_estimate = plan.checks.error_estimate(summary.error_estimate, difference);
  }
  const auto check = [&](const File& file) { check_result_file(summary, file.path()); };
  return {summary.shape, summary.exp2, summary.error_estimate, files.keep(mantissa, check)};
}

}  // namespace harrow::schedule
