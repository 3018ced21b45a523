# T2. Three things in the fault trials had been eased after they failed

Found by the review of `6b9627d`, independently of the code.

## How it showed
[The audit of the tests](../decisions/checking-the-checker.md) lists them: the jobs of environments were shrunk after one was never accepted (e8b818a), and planning was no longer limited
to half a second after that had given a far dearer plan on a busy host (33db2e0). And among mixed nodes, a queued job was excused in a band of rooms in which it might not fit at all (f14a57e).

## Cause
The first hid [C9](C9-running-job-keeps-submissions-out.md). For the second, a budget by the clock bought next to nothing on an overloaded host.

## Fix
The jobs already had their old sizes again (655b285), and C9 is now cured. The planner has since come to count what a budget buys (`kLeastBoughtShare`). So every job but the tiny one is
again submitted with `planning_seconds` of 0.5.

The check before f14a57e was wrong. It took the room of a job's `min_nodes` largest nodes for its need, and demanded a pause below that. In five soaks of mixed nodes, nine times a job with a `min_nodes` of four computed
on less, two of them on the six nodes that are left without the largest. So that check cannot come back as it was. Now it yields only where the record disproves it: the job must say that the nodes which are present would do,
*and* it, or a job of the same needs, must have computed on no more room at some time. Those five records, of 921 jobs, get the same verdict from the old check and the new.

## Test
Each of the trials' 28 kinds of job was planned with and without the limit, at a low priority on a core that a fuzzer was using. With the limit it had from 0.26 to 1.08 times the flops.
`tests/faults/test_promises.py` runs with it.

`among_mixed_nodes` in `tests/faults/test_checker.py` has a job that says it fits, and never shows it. That passed unreported before.

## Cost
A trial's plans depend a little on the load again, and each takes half a second. A varied trial may report a job that did fit, if none like it ever ran on so little room.
