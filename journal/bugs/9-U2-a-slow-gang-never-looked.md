# 9-U2. A gang that was far slower than predicted did not save

Found by the test suite on a Zen 5 with AVX-512, where `test_on_smaller_nodes_a_dense_job_goes_on_and_a_sliced_one_says_that_it_begins_again` failed every time.

**How it showed.** The test waited for a checkpoint beyond step 60, at an interval of 1 s. A gang of six saved first after 9 s, at step 149 of 239. A gang of one had saved nothing after 30 s, though it had been told to stop for the second job. That job so began only when the first was nearly done.

**Cause.** The product's, brought out by the test. Its nodes are held to 4e8 flops a second, but measure their true rate. On this processor both runs were predicted to take 0.47 s.
A gang learns its pace at its first look for an overdue checkpoint, and that came after 0.1 s of *predicted* time, which was half of the run. On a slower processor the same 0.1 s are fewer steps.
Real jobs can meet this too: the prediction is for the plan's best gang, and the job may run on one node.

**Fix.** A gang of one first looks after 2 ms of predicted time. Later looks follow the measured pace, as before.
At first all gangs did so, which was wrong. Each member counts that time by itself, so it is part of the gang's protocol, and an independent test of a rolling upgrade found that gangs of both releases broke at their first look.
So the coordinator now tells all members of a new gang to look early, once format 10 is active. Until then a larger gang looks after 0.1 s.

**Tests.** `Lookout.ANodeThatIsFiveHundredTimesSlowerThanPredictedLooksWithinTwoSeconds` and `AGangFirstLooksWhereMembersOfFormat9Do`. In `tests/test_slow_gangs.py` a gang of two must save in the first third of its steps; it used to at 61%. The old test's successor, `test_on_smaller_nodes_a_dense_job_and_a_sliced_one_go_on_from_their_checkpoints`, gives its nodes fixed rates, so it is the same on any processor.
With those no operation is cut into stages, which was the old test's other way to fail. Both its plans turned out to fit the smaller nodes [as they were](9-M6-began-again-on-larger-nodes.md), so a new layout has a test of its own.

**Cost.** One or two more votes for each gang.
