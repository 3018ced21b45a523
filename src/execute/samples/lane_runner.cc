#include "execute/samples/lane_runner.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>

#include "base/error.h"
#include "execute/accuracy/bound.h"
#include "execute/accuracy/perturbation.h"
#include "execute/accuracy/rounding_mode.h"
#include "execute/accuracy/tunables.h"
#include "plan/samples/tunables.h"
#include "tensor/noise.h"

namespace harrow {
namespace {

Checks lane_checks(const Checks& of_job, double bound) {
  Checks checks = assure(of_job.goal, bound);
  checks.seed = of_job.seed;
  checks.has_whole_terms = of_job.has_whole_terms;
  checks.loud_run = std::isfinite(bound) ? LoudRun::kNever : of_job.loud_run;
  add_measuring_runs(checks);
  add_loud_run(checks);
  add_enclosing_runs(checks);
  return checks;
}

CompiledLanes lanes_of(const Plan& plan) {
  return compile_lanes(plan.network, plan.path, plan.program.environments, UINT64_MAX).value();
}

SampleReader reader_of(const Plan& plan, const LeafFile& leaf_file) {
  return {leaf_file.with_identity(plan.leaf_identity), plan.network, &plan.sampling->samples};
}

}  // namespace

LaneRunner::LaneRunner(const Plan& plan, const LeafFile& leaf_file, Repeating repeating,
                       std::function<void(double)> count_work)
    : compiled_(lanes_of(plan)),
      record_bytes_(record_bytes(plan)),
      repeating_(repeating),
      count_work_(std::move(count_work)),
      checks_{lane_checks(plan.checks, INFINITY),
              lane_checks(plan.checks, bound_after(compiled_.roundings))},
      readers_{reader_of(plan, leaf_file), reader_of(plan, leaf_file)},
      machine_(program_) {
  for (std::uint32_t leaf = 0; leaf < program_.leaves.size(); ++leaf) {
    if (readers_.front().is_shared(leaf)) continue;
    const LentArray* lent = readers_.front().lent(leaf);
    if (lent && lent->parts * sizeof(double) == size_of(program_.element)) {
      lent_leaves_.emplace_back(program_.leaves[leaf], lent->numbers());
    } else {
      stored_leaves_.push_back(leaf);
    }
  }
}

std::uint64_t LaneRunner::batch_size(const Plan& plan) {
  const Bytes each =
      record_bytes(plan) + (1 + plan.program.environments.size()) * sampling::kEvidenceBytes;
  return kSamplesPerVector *
         std::max<Bytes>(sampling::kLaneBatchBytes / kSamplesPerVector / each, 1);
}

LaneRunner::Outcome LaneRunner::run(SliceRange samples) {
  std::vector<Trial> trials(samples.end - samples.begin);
  Outcome outcome{std::vector<std::byte>(trials.size() * record_bytes_)};
  for (std::size_t i = 0; i < trials.size(); ++i) {
    trials[i].sample = samples.begin + i;
    trials[i].record = std::span(outcome.records).subspan(i * record_bytes_, record_bytes_);
  }
  const auto wanting = [](Group group, std::uint32_t run) {
    std::vector<Trial*> some(group.begin(), group.end());
    std::erase_if(some, [&](const Trial* trial) { return trial->wanted != run; });
    return some;
  };
  std::vector<Trial*> open;
  for (Trial& trial : trials) open.push_back(&trial);
  while (!open.empty()) {
    const std::uint32_t run = std::ranges::min(open, {}, &Trial::wanted)->wanted.value();
    const std::vector<Trial*> waiting = wanting(open, run);
    for (Group rest = waiting; !rest.empty();) {
      const Group group = rest.first(std::min<std::size_t>(rest.size(), machine_.lanes()));
      rest = rest.subspan(group.size());
      make_run(group, run);
      // While their leaves are at hand.
      for (auto next = run + 1; wanting(group, next).size() == group.size(); ++next) {
        make_run(group, next);
      }
    }
    std::erase_if(open, [](const Trial* trial) { return !trial->wanted; });
  }
  for (const Trial& trial : trials) {
    if (trial.is_left_over) outcome.left_over.push_back(trial.sample);
  }
  return outcome;
}

// Returns whether anything has underflowed.
bool LaneRunner::run_machine(Group group, std::uint32_t run) {
  bool underflowed = loaded_underflowed_;
  {
    const RoundingMode mode(checks_[0], run);
    take_underflow_flag();
    machine_.run(loudness(checks_[0], run));
    underflowed |= take_underflow_flag();
  }
  count_work_(flops_per_multiply_add(program_.element) * compiled_.multiply_adds * group.size());
  return underflowed;
}

void LaneRunner::make_run(Group group, std::uint32_t run) {
  load(group, run == 0 ? kToAnswer : kToCheck, run);
  const bool underflowed = run_machine(group, run);

  // The flag does not say which lane has underflowed. Samples without signs are all enclosed, which
  // is cheap. Each of the others is run alone, to find out.
  std::vector<Trial*> suspects;
  for (std::uint32_t number = 0; number < group.size(); ++number) {
    Trial& trial = *group[number];
    if (underflowed && checks_of(trial).assurance != Assurance::kBounded) {
      suspects.push_back(&trial);
      continue;
    }
    if (run == 0) {
      take_answer(trial, lane_of(number), underflowed);
    } else {
      take_check(trial, lane_of(number), run);
    }
    judge(trial, run);
  }
  if (run == 0 && repeating_ == Repeating::kBoundedSamples) repeat_answers(group);
  for (Trial* const suspect : suspects) {
    if (group.size() > 1) {
      make_run({&suspect, 1}, run);
      continue;
    }
    suspect->wanted.reset();
    suspect->is_left_over = true;
  }
}

void LaneRunner::repeat_answers(Group group) {
  const auto is_bounded = [&](const Trial* trial) {
    return checks_of(*trial).assurance == Assurance::kBounded;
  };
  if (std::ranges::none_of(group, is_bounded)) return;
  load(group, kToCheck, 0);
  run_machine(group, 0);
  for (std::uint32_t number = 0; number < group.size(); ++number) {
    const Trial& trial = *group[number];
    const std::byte* place = &trial.record[sizeof(RecordHead)];
    for (std::size_t output = 0; output < trial.evidence.size(); ++output) {
      numbers_.resize(program_.outputs[output].rows);
      const std::int64_t exp2 = machine_.get(program_.outputs[output], lane_of(number), numbers_);
      const auto again = std::as_bytes(std::span(numbers_));
      place += sizeof(OutputHead);
      require_agreement(exp2 == trial.evidence[output].running.exp2 &&
                            std::ranges::equal(again, std::span(place, again.size())),
                        trial.sample);
      place += again.size();
    }
  }
}

void LaneRunner::load_shared() {
  loaded_.clear();
  machine_.put_one();
  take_underflow_flag();
  for (std::uint32_t leaf = 0; leaf < program_.leaves.size(); ++leaf) {
    if (!readers_.front().is_shared(leaf)) continue;
    for (std::uint32_t lane = 0; lane < machine_.lanes(); ++lane) {
      shared_are_monotonic_ &= load_leaf(leaf, lane);
    }
    machine_.level(program_.leaves[leaf]);
  }
  shared_underflowed_ = take_underflow_flag();
}

// Spare lanes repeat the last sample. Scaling a leaf can underflow, so it must round as the run
// does.
void LaneRunner::load(Group group, Purpose purpose, std::uint32_t run) {
  const RoundingMode mode(checks_[0], run);
  const int direction = std::fegetround();
  if (std::exchange(loaded_direction_, direction) != direction) purpose_.reset();
  if (std::exchange(purpose_, purpose) != purpose) load_shared();
  if (std::ranges::equal(group, loaded_, {}, &Trial::sample)) return;
  loaded_.clear();
  for (std::uint32_t number = 0; number < machine_.lanes(); ++number) {
    const std::uint32_t lane = lane_of(number);
    Trial& trial = *group[std::min<std::size_t>(number, group.size() - 1)];
    bool monotonic = shared_are_monotonic_;
    if (!stored_leaves_.empty()) readers_[purpose].select(trial.sample);
    for (const std::uint32_t leaf : stored_leaves_) monotonic &= load_leaf(leaf, lane);
    for (const auto& [leaf, numbers] : lent_leaves_) {
      const double* own = numbers + trial.sample * leaf.rows;
      // The processor follows a few dozen streams by itself, and there are hundreds.
      __builtin_prefetch(own + kSamplesPerVector * leaf.rows, 0, 2);
      monotonic &= machine_.put_all(leaf, lane, own);
    }
    trial.monotonic = monotonic;
    if (number < group.size()) loaded_.push_back(trial.sample);
  }
  take_underflow_flag();
  for (const std::uint32_t leaf : stored_leaves_) machine_.level(program_.leaves[leaf]);
  for (const auto& lent : lent_leaves_) machine_.level(lent.first);
  loaded_underflowed_ = take_underflow_flag() || shared_underflowed_;
}

bool LaneRunner::load_leaf(std::uint32_t leaf, std::uint32_t lane) {
  bool monotonic = true;
  SampleReader& reader = readers_[*purpose_];
  for (std::uint64_t done = 0; done < reader.elements(leaf);) {
    const std::span<const Complex> values = reader.read(leaf, done);
    monotonic &= machine_.put(program_.leaves[leaf], lane, done, values);
    done += values.size();
  }
  return monotonic;
}

void LaneRunner::take_answer(Trial& trial, std::uint32_t lane, bool underflowed) {
  const std::size_t parts = is_real(program_.element) ? 1 : 2;
  std::byte* place = &trial.record[sizeof(RecordHead)];
  trial.evidence.reserve(program_.outputs.size());
  for (const LaneTensor output : program_.outputs) {
    numbers_.resize(output.rows);
    Evidence& evidence = trial.evidence.emplace_back();
    evidence.running.exp2 = machine_.get(output, lane, numbers_);
    for (std::size_t i = 0; i < numbers_.size(); i += parts) {
      const double size = parts == 1 ? numbers_[i] : std::hypot(numbers_[i], numbers_[i + 1]);
      evidence.largest = std::max(evidence.largest, std::abs(size));
    }
    // This estimate counts roundings, and sees no cancellation.
    evidence.running.rounding = 0x1p-53 * std::sqrt(compiled_.roundings) * evidence.largest;
    evidence.running.underflow = underflowed ? std::numeric_limits<double>::min() : 0;
    std::memcpy(place + sizeof(OutputHead), numbers_.data(), output.rows * sizeof(double));
    place += sizeof(OutputHead) + output.rows * sizeof(double);
  }
}

void LaneRunner::take_check(Trial& trial, std::uint32_t lane, std::uint32_t run) {
  constexpr std::int64_t kWidestShift = 4096;  // A long double holds the square of that power.
  const std::size_t parts = is_real(program_.element) ? 1 : 2;
  const long double share = harmless_share(checks_[0].goal);
  const std::byte* place = &trial.record[sizeof(RecordHead)];
  for (std::size_t number = 0; number < program_.outputs.size(); ++number) {
    Evidence& evidence = trial.evidence[number];
    numbers_.resize(program_.outputs[number].rows);
    const std::int64_t exp2 = machine_.get(program_.outputs[number], lane, numbers_);
    // A zero has no scale of its own, and takes that of its first check.
    if (evidence.largest == 0 && evidence.runs.size() == 1) evidence.running.exp2 = exp2;
    const long double scale =
        std::ldexp(1.0L, std::clamp(exp2 - evidence.running.exp2, -kWidestShift, kWidestShift));
    place += sizeof(OutputHead);
    long double worst = 0, square = 0;
    for (std::size_t i = 0; i < numbers_.size(); ++i, place += sizeof(double)) {
      double answer = 0;
      std::memcpy(&answer, place, sizeof answer);
      const long double difference = answer - scale * numbers_[i];
      if (!is_perturbed(checks_[0].runs[run]))
        trial.has_loose_element |= !(std::abs(difference) <= share * std::abs(answer));
      square = (i % parts == 0 ? 0 : square) + difference * difference;
      worst = std::max(worst, square);
    }
    const double distance = WideFactor{std::sqrt(worst)}.in_units_of(0);
    if (checks_[0].runs[run] == Rounding::kPerturbed) {
      // No random factor parts the two runs, so the check's last rounding can hide their distance.
      evidence.distances.push_back(distance + 0x1p-53 * evidence.largest);
      evidence.running.amplified |= machine_.is_amplified(lane);
    } else if (checks_[0].runs[run] == Rounding::kLoud) {
      evidence.loud = distance / loudness(checks_[0], run);
    } else if (checks_[0].runs[run] == Rounding::kUpward) {
      evidence.distances = {distance};  // Until the other side is known.
    } else {
      evidence.enclosure = std::max(std::exchange(evidence.distances, {}).at(0), distance);
    }
  }
}

void LaneRunner::judge(Trial& trial, std::uint32_t run) const {
  for (Evidence& evidence : trial.evidence) evidence.runs.push_back(run);
  const Checks& checks = checks_of(trial);
  RecordHead head{.assurance = static_cast<std::uint8_t>(checks.assurance),
                  .claims = UINT8_MAX,
                  .runs = static_cast<std::uint32_t>(trial.evidence.front().runs.size())};
  std::byte* place = &trial.record[sizeof head];
  bool has_overflowed =
      false;  // An error has, which may yet meet the `atol`: see accuracy/units.h.
  for (std::size_t number = 0; number < trial.evidence.size(); ++number) {
    const Evidence& evidence = trial.evidence[number];
    const AccuracyVerdict verdict = weigh(checks, evidence);
    if (const auto* next = std::get_if<NextRun>(&verdict)) {
      trial.wanted = next->run;
      return;
    }
    Accuracy accuracy = with_claims(std::get<Accuracy>(verdict), checks, evidence);
    if (evidence.enclosure && !trial.has_loose_element) accuracy.may_underflow = false;
    head.claims &= claims_of(accuracy);
    has_overflowed |= checks.goal.atol > 0 && accuracy.log2_error == INFINITY;
    head.inexactness = std::max(head.inexactness, static_cast<std::uint8_t>(accuracy.inexactness));
    const OutputHead own{evidence.largest == 0 ? 0 : evidence.running.exp2, accuracy.error_estimate,
                         accuracy.log2_error};
    std::memcpy(place, &own, sizeof own);
    place += sizeof own + program_.outputs[number].rows * sizeof(double);
  }
  std::memcpy(trial.record.data(), &head, sizeof head);
  trial.wanted.reset();
  trial.is_left_over = has_overflowed || Inexactness{head.inexactness} == Inexactness::kUnderflow;
}

}  // namespace harrow
