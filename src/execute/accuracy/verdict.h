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
// All runs may drop the same underflows, so the first run's watch on those is added to the error.
#pragma once

#include <optional>
#include <vector>

#include "plan/checks.h"
#include "tensor/magnitude.h"

namespace harrow {

// All in units of 2^running.exp2.
struct Evidence {
  double largest = 0;  // The answer's largest modulus.
  RunningErrors running;
  std::vector<double> distances;  // From the answer, of each later run: the most in any element.
};

// None if the next run is needed, which is never so after the last.
std::optional<Accuracy> weigh(const Checks& checks, const Evidence& evidence);

}  // namespace harrow
