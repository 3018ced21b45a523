# Z45. A test took the killed gang for its successor

`test_a_member_killed_within_one_long_product_costs_only_a_part_of_it[backward]` failed once in a whole run of the tests, on a nearly quiet machine. The gang that it took for the successor had resumed at step 7, below the checkpoint at 7.46875. The nodes' logs were gone.

## Cause of the failure

**Shown.** The "successor" had the epoch of the killed gang, 0x5E000001. So it was that gang, which stays listed for a moment, and it had already resumed once before the kill. It was the first gang of a coordinator of epoch 94. In other runs a job's first coordinator had an epoch of 23 to 30. So the job had changed its coordinator.

A copy of the test that kills the coordinator beforehand showed the confusion: the old rule returned the killed gang. There it passed by mistake, since that gang had resumed from the very checkpoint.

## Cause of the earlier recovery

It was not found. A hold can cause one like it, as in [N207](N207-held-thread-froze-its-node.md). These runs were on two busy cores, with the logs kept:

| trial | outcome |
|---|---|
| The test's first half, 10 runs | No recovery in the 9 that reached the checkpoint. One got a new block map. Threads of a held node were at times seen waiting for a lock of malloc. |
| Tiny steps until the held thread of the coordinator's node had a lock of malloc, and then the usual hold, which moves it after 2 s | No recovery in 8 catches |
| The same, held 4 s longer | None in 2 catches |
| The same, held 13 s longer | A gang broke in each of 4 runs, and in 2 the coordinator was replaced. One of those lost its own node after 4.7 s, and logged "seems cut off". The other members were held as long. |

**Inferred, not shown:** the hold froze the coordinator's node in the failed run too. That needs a thread that stays in a lock through two or more of the hold's steps, and this was never seen. No trial showed a fault of the product, but one is not ruled out.

## Fix

The successor must have a later epoch than the killed gang. Checked independently of the change, that is as strict as before, and can no longer pass on the killed gang. All that is lost is a chance failure after an earlier recovery, which the test never meant to assert.

That check found a gap in both versions. With every shard deleted just before the kill, the job began again at step 0, and the test passed. A gang shows `resumed_at` as soon as it is given a checkpoint, before it has read it. So the test now also reads from the logs the whole step that later gangs went on from. It then fails with the shards deleted.

Two more tests now ask for a later epoch. That of `tests/test_large_members.py` could have failed in the same way, and the kill in `tests/test_wide.py` could have passed on the killed gang. The other tests that hold a job were read where they kill a node: they leave out the victim's gang or the earlier lines of the log, or an earlier recovery cannot fail them.

## Still open

The test depends on the machine's speed. While other clusters shared its two cores, its backward case twice ended before the kill, with "half of the operation is unsaved". Saves took 4 to 7 s in such runs.
