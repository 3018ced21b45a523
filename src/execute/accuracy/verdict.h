// The rules of accuracy, for jobs, samples and lone products alike: how a result is assured, and
// whether it passes, fails, or needs another run.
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
// The running estimate is certain about whether anything underflowed, but not about how that loss
// grows, so no checked result relies on its figure. A perturbed run measures the loss along with
// the roundings (tensor/dither.h), or overstates it. If that leaves a doubt, or there is no such
// run, a network without negative numbers is contracted rounding upward and then downward. Every
// operation is monotonic, so the exact value lies between the two.
//
// All that takes a check's noise to be added to the value. But where a sector keeps only its last
// few bits, the noise multiplies it, and a long product of such factors tends to zero. The check
// may then shrink away just what the answer has lost. The *loud* run has thousands of times more
// noise, which makes such a sector grow without limit, and moves a sound result only in proportion.
// It is made if any run was amplified (tensor/amplification.h), or as Checks::loud_run says.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "plan/checks.h"
#include "tensor/magnitude.h"

namespace harrow {

// The most error that a result may have, if its largest modulus is `largest`. Both are in units of
// 2^exp2.
double allowed_error(const AccuracyGoal& goal, double largest, std::int64_t exp2 = 0);

// How a result is assured, without a list of its further runs. `bound` is a proved limit on its
// relative error if nothing underflows, or infinite. An absolute tolerance counts only if the
// result's `largest` modulus is known already.
Checks assure(const AccuracyGoal& goal, double bound, std::optional<double> largest = {});
void add_measuring_runs(Checks& checks);
void add_enclosing_runs(Checks& checks);
// It may follow add_measuring_runs().
void add_loud_run(Checks& checks);

// All errors are in units of 2^running.exp2, and are the most in any element.
struct Evidence {
  std::vector<std::uint32_t> runs;  // Those that have been made.
  double largest = 0;               // The answer's largest modulus.
  RunningErrors running;
  std::vector<double> distances;    // From the answer, of each perturbed run or shifted pair.
  std::optional<double> enclosure;  // Of the upward run or the downward one, whichever is farther.
  std::optional<double> loud;       // That of the loud run, over its loudness.
};

struct NextRun {
  std::uint32_t run = 0;  // One of the plan's that has not been made.
  std::string doubt;      // For the log, from conclude(): what the runs so far have shown.
};

using AccuracyVerdict = std::variant<Accuracy, NextRun>;

AccuracyVerdict weigh(const Checks& checks, const Evidence& evidence);

}  // namespace harrow
