# A faulty processor in sectors and in environments

**The problem.** Checksums follow only dense forward steps. A `bounded` job in sectors, such as a six-vertex model, ran once with no audit, so a member that miscalculated gave **a wrong answer with no alarm.**
So did a dense one whose checksums were too slow. Other jobs in sectors, and those with environments, raised `Inexact`, and the member stayed.

| option | outcome |
|---|---|
| Sum all tiles of a sector, and take the sum through the steps | Not built. It might cost a tenth of a run, but misses the copies and the mirror, and its slack is in doubt wherever terms cancel. |
| Compare the product of tensor and adjoint along the backward sweep | Not built, for the same doubt. It is also blind where the tensor is zero. |
| Do each pass of the only run twice | It costs as much as a second run, and misses a fault that repeats itself. |
| **A second run finds the fault, and repetition finds the member** | Chosen. |

The rule is now that a job of 10^11 flops is either audited or run twice. If the two runs disagree without a reason, two more follow, in which each sector pass and each backward phase is done twice and compared bit for bit.
That gives no false alarm, and costs a sound `measured` job nothing. A large job in sectors without negative numbers takes twice as long as before, and is `measured`.

A first version forgot that a perturbed run's environments must each be scaled back by their own factor before they replace the answer.

The test changes a thread's rounding mode from a timer's signal.

**Limits.** A fault that gives the same wrong bits every time is noticed, but its member is not found, and the job raises `Inexact`. An audited backward phase takes no checkpoint within itself.
