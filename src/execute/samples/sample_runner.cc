#include "execute/samples/sample_runner.h"

#include <algorithm>

#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/embedded.h"
#include "execute/samples/lane_runner.h"
#include "execute/samples/saved_samples.h"
#include "plan/samples/tunables.h"

namespace harrow {

// One thread's means. It has memory for its lanes or for an executor, but not for both.
class SampleRunner::Hand : private Supervisor {
 public:
  Hand(SampleRunner& runner, Path folder) : runner_(runner), folder_(std::move(folder)) {}

  // Does one sample, or one batch in lanes. Returns false if nothing is left for it.
  bool advance(RecordFile& records, bool strict_audits) {
    if (alone_.empty()) {
      const std::optional<SliceRange> batch = runner_.take_batch();
      if (!batch) return false;
      if (plan_.sampling->lane_bytes > 0) {
        run_batch(*batch, records);
        return true;
      }
      alone_.push_back(batch->begin);
    }
    run_alone(alone_.back(), records, strict_audits);
    alone_.pop_back();
    return true;
  }

  // The samples that it has taken, and not yet done.
  const std::vector<std::uint64_t>& unfinished() const { return alone_; }

 private:
  void run_batch(SliceRange samples, RecordFile& records) {
    const LaneRunner::Outcome outcome = run_in_lanes(samples);
    const Bytes size = outcome.records.size() / (samples.end - samples.begin);
    std::vector<SliceRange> blank;
    for (const std::uint64_t sample : outcome.left_over) blank.push_back({sample, sample + 1});
    for (const auto [begin, end] : other_samples(samples, blank)) {
      const auto some =
          std::span(outcome.records).subspan((begin - samples.begin) * size, (end - begin) * size);
      runner_.count(0, end - begin, records.write(begin, some));
    }
    alone_.assign(outcome.left_over.rbegin(), outcome.left_over.rend());
  }

  LaneRunner::Outcome run_in_lanes(SliceRange samples) {
    const hang_detection::Allowance allowance(
        allowance_for(kSamplesPerVector * sampling::kMostLaneMultiplyAdds, 0));
    executor_.reset();
    if (!lanes_) {
      lanes_.emplace(plan_, setup_.leaf_file, runner_.repeating_,
                     [this](double flops) { runner_.count(flops); });
    }
    return lanes_->run(samples);
  }

  void run_alone(std::uint64_t sample, RecordFile& records, bool strict_audits) {
    lanes_.reset();
    if (!scratch_) scratch_.emplace(folder_);
    if (!executor_) {
      executor_.emplace(ExecutorSetup{plan_, setup_.leaf_file, nullptr, *this,
                                      std::max(setup_.threads / runner_.workers_.threads(), 1u)});
    }
    const double flops_before = executor_->stats().flops;
    const auto make_run = [&](std::span<RangeTask> tasks) {
      std::vector<Checksum> fingerprints;
      for (RangeTask& task : tasks) {
        task.sample = sample;
        task.strict_audits = strict_audits;
        fingerprints.push_back(executor_->run(task));
        if (task.run == 0 && repeats_answers()) {
          require_agreement(executor_->run(task) == fingerprints.back(), sample);
        }
      }
      return fingerprints;
    };
    const Path file = scratch_->path() / "result";
    const EmbeddedResult result =
        run_until_judged(plan_, make_run, setup_.leaf_file.path, file, scratch_->path());
    runner_.count(executor_->stats().flops - flops_before, 1,
                  records.write(sample, result.summary, result.accuracy, result.runs, file));
  }

  bool repeats_answers() const {
    return runner_.repeating_ == Repeating::kBoundedSamples &&
           plan_.checks.assurance == Assurance::kBounded && !plan_.checks.audited;
  }

  void reached(const Position&, const ExecutionStats&) override { hang_detection::beat(); }
  void check_alive() override { setup_.supervisor.check_alive(); }

  SampleRunner& runner_;
  const ExecutorSetup& setup_ = runner_.setup_;
  const Plan& plan_ = setup_.plan;
  const Path folder_;
  std::optional<TemporaryFolder> scratch_;
  std::optional<LaneRunner> lanes_;
  std::optional<Executor> executor_;
  std::vector<std::uint64_t> alone_;  // Samples that wait for the executor, with the next one last.
};

SampleRunner::SampleRunner(const ExecutorSetup& setup, const Path& folder, Repeating repeating)
    : setup_(setup),
      repeating_(repeating),
      workers_(std::min(setup.threads, setup.plan.sampling.value().at_once)) {
  HARROW_CHECK(!setup.transport);
  while (hands_.size() < workers_.threads()) {
    hands_.push_back(std::make_unique<Hand>(*this, folder));
  }
}

SampleRunner::~SampleRunner() = default;

Checksum SampleRunner::run(SliceRange samples, RecordFile& records, bool strict_audits,
                           Checkpoint* resume_from) {
  const DoneSamples saved =
      resume_from ? restore_samples(setup_.plan, *resume_from, records) : DoneSamples();
  const std::vector<SliceRange> rest = other_samples(samples, saved.ranges);
  task_ = samples;
  batch_size_ = batch_size();
  waiting_.assign(rest.begin(), rest.end());
  done_ = count_samples(saved.ranges);
  fingerprint_ = saved.fingerprint;
  while (true) {
    work_until_paused(records, strict_audits);
    if (done_ == samples.end - samples.begin) return fingerprint_;
    save(records);
  }
}

std::uint64_t SampleRunner::batch_size() const {
  const Plan& plan = setup_.plan;
  if (plan.sampling->lane_bytes == 0) return 1;
  const double flops = plan.prediction.flops / plan.sampling->samples.count();
  const std::uint64_t even = divide_up(task_.end - task_.begin, 4 * hands_.size() - 3);
  const std::uint64_t brief =
      std::min<double>(even, sampling::kLaneBatchFlops / std::max(flops, 1.0) + 1);
  return std::min(LaneRunner::batch_size(plan), round_up(brief, kSamplesPerVector));
}

void SampleRunner::work_until_paused(RecordFile& records, bool strict_audits) {
  is_pausing_ = false;
  counted_until_ = Clock::now();
  workers_.for_each(hands_.size(), [&](std::uint64_t hand) {
    try {
      while (!is_pausing() && hands_[hand]->advance(records, strict_audits)) continue;
    } catch (...) {
      const std::lock_guard lock(mutex_);
      is_pausing_ = true;
      throw;
    }
  });
}

void SampleRunner::save(const RecordFile& records) {
  std::vector<SliceRange> undone(waiting_.begin(), waiting_.end());
  for (const auto& hand : hands_) {
    for (const std::uint64_t sample : hand->unfinished()) undone.push_back({sample, sample + 1});
  }
  const DoneSamples done{other_samples(task_, std::move(undone)), fingerprint_};
  HARROW_CHECK(count_samples(done.ranges) == done_);
  const Clock::time_point began = Clock::now();
  stats_.checkpoint_bytes += save_samples(setup_.plan, done, records, setup_.supervisor);
  stats_.checkpointing += Clock::now() - began;
}

bool SampleRunner::is_pausing() {
  const std::lock_guard lock(mutex_);
  return is_pausing_;
}

std::optional<SliceRange> SampleRunner::take_batch() {
  const std::lock_guard lock(mutex_);
  if (waiting_.empty()) return std::nullopt;
  SliceRange& first = waiting_.front();
  const SliceRange batch{first.begin, std::min(first.begin + batch_size_, first.end)};
  first.begin = batch.end;
  if (first.begin == first.end) waiting_.pop_front();
  return batch;
}

void SampleRunner::count(double flops, std::uint64_t samples, Checksum fingerprint) {
  hang_detection::beat();
  Supervisor& supervisor = setup_.supervisor;
  supervisor.check_alive();
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  stats_.flops += flops;
  stats_.computing += now - std::exchange(counted_until_, now);
  done_ += samples;
  fingerprint_ += fingerprint;
  supervisor.reached({.slice = std::min(task_.begin + done_, task_.end - 1)}, stats_);
  if (samples == 0 || is_pausing_) return;
  is_pausing_ = supervisor.checkpoint_wish(position_after(setup_.plan, task_, done_)) ==
                Supervisor::Wish::kDue;
}

}  // namespace harrow
