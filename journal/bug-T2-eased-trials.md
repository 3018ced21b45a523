# T2. Two things in the fault trials had been eased after they failed

## How it showed
[The audit of the tests](checking-the-checker.md) lists both: the jobs of environments were shrunk after one was never accepted (e8b818a), and planning was no longer limited
to half a second after that had given a far dearer plan on a busy host (33db2e0).

## Cause
The first hid [C9](bug-C9-running-job-keeps-submissions-out.md). For the second, a budget by the clock bought next to nothing on an overloaded host.

## Fix
The jobs already had their old sizes again (655b285), and C9 is now cured. The planner has since come to count what a budget buys (`kLeastBoughtShare`). So every job but the tiny one is
again submitted with `planning_seconds` of 0.5.

## Test
Each of the trials' 28 kinds of job was planned with and without the limit, at a low priority on a core that a fuzzer was using. With the limit it had from 0.26 to 1.08 times the flops.
`tests/faults/test_promises.py` runs with it.

## Cost
A trial's plans depend a little on the load again, and each takes half a second.
