#include "execute/samples/sample_runner.h"

#include <algorithm>
#include <atomic>

#include "base/hang_detection/watched_thread.h"
#include "execute/allowance.h"
#include "execute/embedded.h"
#include "execute/samples/lane_runner.h"
#include "plan/samples/tunables.h"

namespace harrow {

// One thread's means. It has memory for its lanes or for an executor, but not for both.
class SampleRunner::Hand : private Supervisor {
 public:
  Hand(SampleRunner& runner, Path folder) : runner_(runner), folder_(std::move(folder)) {}

  Checksum run(SliceRange samples, RecordFile& records, bool strict_audits) {
    Checksum fingerprint = 0;
    if (plan_.sampling->lane_bytes == 0) {
      for (auto sample = samples.begin; sample < samples.end; ++sample) {
        fingerprint += run_alone(sample, records, strict_audits);
      }
      return fingerprint;
    }
    const LaneRunner::Outcome outcome = run_in_lanes(samples);
    const Bytes size = outcome.records.size() / (samples.end - samples.begin);
    std::uint64_t next = samples.begin;
    const auto write_up_to = [&](std::uint64_t end) {
      fingerprint += records.write(
          next,
          std::span(outcome.records).subspan((next - samples.begin) * size, (end - next) * size));
      runner_.count(0, end - next);
      next = end + 1;
    };
    for (const std::uint64_t sample : outcome.left_over) {
      write_up_to(sample);
      fingerprint += run_alone(sample, records, strict_audits);
    }
    write_up_to(samples.end);
    return fingerprint;
  }

 private:
  LaneRunner::Outcome run_in_lanes(SliceRange samples) {
    const hang_detection::Allowance allowance(
        allowance_for(kSamplesPerVector * sampling::kMostLaneMultiplyAdds, 0));
    executor_.reset();
    if (!lanes_) {
      lanes_.emplace(plan_, setup_.leaf_file, runner_.repeating_,
                     [this](double flops) { runner_.count(flops, 0); });
    }
    return lanes_->run(samples);
  }

  Checksum run_alone(std::uint64_t sample, RecordFile& records, bool strict_audits) {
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
    runner_.count(executor_->stats().flops - flops_before, 1);
    return records.write(sample, result.summary, result.accuracy, result.runs, file);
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

Checksum SampleRunner::run(SliceRange samples, RecordFile& records, bool strict_audits) {
  undone_ = samples;
  counted_until_ = Clock::now();
  std::uint64_t batch = 1;
  if (setup_.plan.sampling->lane_bytes > 0) {
    std::uint64_t even = divide_up(samples.end - samples.begin, 4 * hands_.size() - 3);
    if (hands_.size() > 1) {
      const Plan& plan = setup_.plan;
      const double flops = plan.prediction.flops / plan.sampling->samples.count();
      even = std::min<double>(even, sampling::kLaneBatchFlops / std::max(flops, 1.0) + 1);
    }
    batch = std::min(LaneRunner::batch_size(setup_.plan), round_up(even, kSamplesPerVector));
  }
  std::atomic<std::uint64_t> next = samples.begin;
  std::atomic<Checksum> fingerprint = 0;
  workers_.for_each(hands_.size(), [&](std::uint64_t hand) {
    try {
      for (auto first = next.fetch_add(batch); first < samples.end; first = next.fetch_add(batch)) {
        const SliceRange some{first, std::min(first + batch, samples.end)};
        fingerprint += hands_[hand]->run(some, records, strict_audits);
      }
    } catch (...) {
      next = samples.end;
      throw;
    }
  });
  return fingerprint;
}

void SampleRunner::count(double flops, std::uint64_t samples) {
  hang_detection::beat();
  setup_.supervisor.check_alive();
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  stats_.flops += flops;
  stats_.computing += now - std::exchange(counted_until_, now);
  undone_.begin += samples;
  setup_.supervisor.reached({.slice = std::min(undone_.begin, undone_.end - 1)}, stats_);
}

}  // namespace harrow
