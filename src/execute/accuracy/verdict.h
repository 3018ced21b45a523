// Decides from the runs so far whether a result passes, fails, or needs another run.
//
// A perturbed run is the exact value plus fresh random roundings, so its distance from the answer
// is the answer's own error, whatever caused that, plus noise of about the same size. One such
// distance can be small by luck: below 1/m of the error about once in 2m times. So the test is
// sequential. For example, with a tolerance of 1e-10:
//
//   distances                   error taken         outcome
//   1e-14                       1024 * 1e-14        passes after one check
//   2e-12                       1024 * 2e-12        in doubt: run again
//   2e-12, 3e-12                  64 * 2.5e-12      in doubt: run again
//   2e-12, 3e-12, 1e-12           16 * 2.2e-12      passes
//   1e-9                        1024 * 1e-9         fails, since no further run could save it
//
// By default a run in single precision comes before these. Its distance, times 2^-29, counts as a
// first sample, unless it has lacked the range. It can only let the answer pass: if it leaves a
// doubt it is forgotten, and the runs in doubles decide.
//
// All of those runs may drop the same underflows, so what the first may have lost is added to the
// error. Its own watch on that is certain about whether anything underflowed, but assumes the worst
// about how the loss grows, which in a cold spin glass is exponentially too much. If that is not
// good enough, the network of the leaves' moduli is contracted rounding upward and then downward.
// Each number that underflows is then rounded once away from zero and once to it, and nothing can
// cancel, so the gap between the two covers the loss.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "plan/checks.h"
#include "tensor/magnitude.h"

namespace harrow {

struct Comparison {
  double distance = 0;
  double underflow = 0;  // What the other run's watch says that it may have lost.
};

// All errors are in units of 2^running.exp2, and are the most in any element.
struct Evidence {
  std::vector<std::uint32_t> runs;  // Those that have been made.
  double largest = 0;               // The answer's largest modulus.
  RunningErrors running;
  std::vector<double> distances;     // From the answer, of each perturbed run or shifted pair.
  std::optional<Comparison> single;  // With the run in single precision, while there is no other.
  std::optional<double> enclosure;   // Between the upward run and the downward one.
};

struct NextRun {
  std::uint32_t run = 0;  // One of the plan's that has not been made.
};

using AccuracyVerdict = std::variant<Accuracy, NextRun>;

AccuracyVerdict weigh(const Checks& checks, const Evidence& evidence);

}  // namespace harrow
