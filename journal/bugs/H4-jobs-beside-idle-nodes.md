# H4. Jobs stood still beside idle nodes

Found by an independent test of stalls. After two pauses of 6.5 s, a wide job stayed paused behind a later one. And with no fault, a job of 0.3 s waited 84 s for a long one.

## Cause

A job on trial with a suspect could never preempt, and the suspect never lapsed while that job waited.

The coordinator reckoned a job's remaining work by its steps, so thousands of tiny steps made a long job look all but done.

## Fix

A job on trial may preempt once it has waited 30 s, unless its tries have already failed for over 60 s. Remaining work is taken from the same tally as `fraction_done`.

Without the limit of 60 s, jobs took turns under lasting faults, in the simulator's seeds 31 and 60. With it, the same 6 of 1,000 clusters fail as before ([N1012](N1012-full-clusters-that-settle-late.md)). By the code, a fault that passes after more than 60 s might still leave a wide job waiting, though three faults of 300 s did not in the simulator. The stalls of [N1031](N1031-waits-in-a-full-cluster.md) stay open.

## Test

`Standstill.AJobOnTrialGetsItsNodesBackAfterAnotherPassingFault` and `Standstill.AJobThatHasDoneMostOfItsStepsButLittleOfItsWorkMakesWay`. Simulated members now report their work, as real ones do.

## Cost

A lasting fault may stop another job once or twice more.
