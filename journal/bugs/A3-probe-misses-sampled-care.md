# A3. A probe passed answers that were wrong by over 1e-10

Found by an independent test of probes. In a complex network of 1e10 flops, whose gates are the identity plus 8e-17 elsewhere, 19 of 500 estimates were below the error, where 1 in 1,000 is promised.
14 answers were beyond the tolerance, with no `Inexact`.

## Cause

A probed answer made its short sums plainly, and corrected one group of rows in 32 by 32 times. That is right on average, but noisy, and the probe in single precision had none of that noise.

The first check in doubles sampled its care too. Where few groups matter it often missed them all, and then repeated what the answer had dropped.

## Options

| option | why not |
|---|---|
| Keep the probe, and take full care in its answer. | After N990, N992 and N1000 this was its fourth hole. A probe measures other roundings than the answer's, so it needs an argument for each way in which they can differ. The answer would also pay for the care. |
| Keep the sampling in the first check, and add noise to the groups that it skips. | The odds would again come from a model of how many groups matter. |
| Remove both. | Chosen. A check then contains the answer's own error, whatever caused it. |

## Fix

Every measured job has a plain answer and a check in doubles, which takes care in every sum that needs it. The gauges, trails, floors and sampled care are gone.

The answers that were probed are still audited, so a member that miscalculates is found as early as before. `probe=` now chooses only that audit.

A stored plan with a probe still makes its first two runs, since its tasks are numbered by them and a gang may have members of format 7. Neither decides anything: its third run is the answer, and its fourth the check.
The first is marked as unbalanced, so that an older node that adds up the job makes no use of it either.
With six nodes rolled one by one under 24 such jobs, every result was right, and no gang broke but for the restarts.
An upgraded coordinator lets no older node add up ([N1430](N1430-what-older-nodes-add-up.md)).

In a plan that older nodes can run, the first check of a complex job may have sampled its care. It decides nothing either, so such a job takes three runs (`disregard_sampled_check`). Jobs of samples are left as they were.

## Tests

In `tests/test_one_way_roundings.py`, `test_the_first_check_sees_all_that_the_answer_drops_in_a_few_rows` and `test_the_way_of_checking_changes_no_bit_of_the_answer`. Both failed before.
`AStoredPlanWithAProbeGetsAPlainAnswerAndACheckInDoubles` covers old plans, with `test_a_first_check_that_may_have_sampled_its_care_does_not_count`.

The 500 tuned networks now have no estimate below its error. In 1,100 ordinary accuracy trials, all 211 errors above the tolerance were caught, with 7 false alarms, as before. So were all 349 in 484 hard ones.

## Cost

Processor seconds of a checked call on one thread, the best of three on a busy machine. A figure can be off by a third.

| | before | now |
|---|---|---|
| complex lattice, 9 × 24 | 0.43 | 0.79 |
| circuit of dense gates, 20 qubits | 0.48 | 0.52 |
| the same with plain gates | 0.30 | 0.74 |
| plain gates, 16 qubits | 0.04 | 0.07 |
| three products of matrices | 0.50 | 0.81 |

A stored job with a probe takes 3.6 runs in place of 1.6. If the disks had room for only four of its runs, it has a single check, and so raises `Inexact` sooner.
