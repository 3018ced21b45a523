// One result can hold many problems: a sweep over temperatures, samples or bitstrings is written as
// an open index that lies on several tensors. They share the result's exponent, and its error is
// relative to the largest of them. So each also gets a verdict of its own, by the same rules.
#pragma once

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/file.h"
#include "execute/accuracy/verdict.h"
#include "execute/sum_file.h"
#include "network/network.h"

namespace harrow {

// The axes of the result that run over problems. `given` is the network as the user wrote it.
std::vector<std::uint32_t> find_problem_axes(const Network& given);

// Collects what the runs say of each problem. It holds 1 MiB, and keeps the rest in a scratch file.
class ProblemEvidence {
 public:
  ProblemEvidence(const Checks& checks, const ResultSummary& answer, const Path& result_file);

  // Takes the distances of one later run from the answer. The next call must follow.
  DistanceObserver observer();
  // Both runs of an enclosure count together, as kDownward, and a shifted pair as kPerturbed.
  void count_as(Rounding rounding, double loudness = 1);

  // Adds the problems' verdicts to that on the whole, which has passed, or asks for another run.
  AccuracyVerdict weigh_each(const Evidence& of_whole, Accuracy whole);

 private:
  // Logarithms, since problems differ by more than the doubles' range. The unit is the mantissa's.
  struct Record {
    float log2_largest = -INFINITY;
    float log2_latest = -INFINITY;   // The distance that has not been counted yet.
    float log2_samples = -INFINITY;  // The root of the sum of their squares.
    float log2_enclosure = -INFINITY;
    float log2_loud = -INFINITY;
  };

  std::uint64_t problem_of(std::uint64_t element) const;
  Record& record(std::uint64_t problem);
  void turn_to(std::uint64_t page);

  const Checks& checks_;
  std::vector<std::uint64_t> shape_;
  std::vector<std::uint64_t> strides_;
  std::uint64_t problems_ = 1;
  Path folder_;

  std::vector<Record> page_;
  std::uint64_t page_number_ = 0;
  std::vector<std::optional<Checksum>> written_;  // By page.
  std::optional<TemporaryFolder> scratch_;
  std::optional<File> file_;
};

}  // namespace harrow
