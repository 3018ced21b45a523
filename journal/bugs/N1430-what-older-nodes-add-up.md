# N1430. A result that an older node adds up keeps that release's faults

Found in a cluster of three upgraded nodes and five of format 7. An unchecked mirrored norm was ended by an older node, off by 4e16 ([A11](A11-mirror-let-rounding-grow.md)).
In an independent test of the upgrade, an upgraded coordinator also ended a sound mirrored norm as inexact.
Another such test got 19 of 256 cold samples as `0, bounded`, from a job that had been 7% done when the format rose.

Jobs that were sent to an upgraded node had faults of their own: [N1670](N1670-an-older-node-planned-for-an-upgraded-one.md) and [N1671](N1671-plans-that-older-members-get-wrong.md). This entry is about those that format 7 planned.

## Cause

An upgraded coordinator added up on its own node only if that was still lent to the job. Otherwise it took an older node's word.
And nothing looked at the sums that older members had made of samples ([A2](A2-rules-of-accuracy-three-times.md)).

## Fix

- **An upgraded coordinator has only upgraded nodes add up.** While all sums are there, its demand excludes the older nodes, which an allocator of either release heeds.
- Sums that such a node does not trust are computed again on upgraded nodes alone. Before, the same older member could get them again and again.
- That now includes checked samples in lanes, or with a turned check. Under an older coordinator they fail if a leaf's entries span over 2^1000, and are otherwise kept.
- An upgraded allocator places a coordinator on an upgraded node, if the job has one.
- Under an older coordinator, an upgraded member keeps older nodes from adding up a job whose faults no check would show: it gives its sum a false fingerprint. If its gang's first member is older, it can only fail the job.
- An upgraded node that adds up for an older coordinator fails such a job too, and no longer blames the input for an inexact mirrored norm.
- This release's client and command look for an upgraded node, and then submit to no older one ([N1672](N1672-the-client-submitted-to-older-nodes.md)).
- Once the format has risen, an unchecked real form that format 7 planned gets the runs of a check. In a diagonal gauge that release had been off by 2e-5 with no alarm. The job now raises `Inexact`.

## Attempts

Excluding older nodes had been rejected, since it would count against their health. But an allocator accuses the excluded nodes only of a demand that has no suspects. So the demand names a suspect that does not exist.

Adding up on the coordinator's node without a loan would break another job's gang.

At first every upgraded member failed such a job under an older coordinator. That ended a long job of samples at 2%, which an upgraded coordinator would soon have mended.

We also built that check without waiting for the format to rise. With five of six nodes upgraded, six jobs were measured, but nothing showed that the older node had a part in a check. It was undone: by its code, an older member looks such a run up past the end of its plan's list, and an older coordinator may give it one.
Failing those jobs instead would fail every unchecked complex norm, nearly all of which are right.

## What stays open

With three of six nodes upgraded, 40 jobs were sent to an older one, and 18 of them were of the kinds that format 7 can get wrong. Of all, 29 were right, 3 failed with their reason, 2 were inexact and 6 wrong. Only older nodes had coordinated those last eight.

| who had a part | what is left |
|---|---|
| An upgraded coordinator at the end, or an upgraded node that adds up | Only what is in the plan. A leaky real form ([N1200](N1200-real-form-leaks-between-sectors.md), [N1201](N1201-parted-form-in-a-diagonal-gauge.md)) has replaced the user's tensors, so it is inexact, or with `verify=False` may go unnoticed if the job ends before the format has risen. A large bounded job has no second run against a faulty processor ([N1521](N1521-audits-miss-a-fault-in-a-small-entry.md)). |
| Upgraded members, beside older ones and under an older coordinator | A checked mirrored norm may be inexact. A complex job's first check may have sampled its care, which by arithmetic lets up to 0.6% of tuned errors pass. Tiny samples may have too low an estimate. A member can only fail a job, and would have to fail all of those kinds. |
| Only older nodes | That release's faults. |

**The last row has no cure.** No new program runs before such a job's result is confirmed, and clients may read it from an older node at once. Nor can it be found afterwards.
The job's end deletes its plan and its leaves. A fermionic norm with the weights (1, i) then has the same value, shape and kind of estimate as one with (1, 0), for which that value is right. Withdrawing both would break the promise that a result never changes.

**We know of no further fix.** Format 7 now plans a job only if it came before the upgrade, from an older, pinned or home-made client, or from one that has not yet heard from any upgraded node.
A new client could tell that much at the submission, but it would be true of every job of a cluster of format 7, and to refuse those would refuse mostly right ones.
Nor can it steer an older planner away with `whole_tensors` and `symmetry=False`: that refuses norms that fit only with those savings, changes what an idempotency key stands for, and leaves the samples.

## Tests

`test_an_unchecked_real_form_that_loses_digits_is_found_out`, `OlderNodes.*`, `GangWork.UnderAnOlderCoordinator*` and `test_samples_whose_leaves_lost_their_small_entries_are_computed_again`.
`test_a_wrong_result_that_older_nodes_have_reported_is_withdrawn` restores such a result from a backup of format 7, and is expected to fail.

`OlderNodes.AResultThatOnlyAProbeHasPassedIsNotTaken` has gone with its rule, since no older node's result is taken now.

## Cost

During an upgrade, a job that is lent no upgraded node waits for one at its end, and may preempt another job for it. If its coordinator is replaced just then, the successor takes the older nodes for suspects for a while.

A job with a false fingerprint is paused, and blames the disks, until an upgraded node adds it up. If the upgrade is taken back it must be cancelled.

An unchecked real form that outlasts the upgrade takes at least a second run, and its sums need room that was not planned for.

## How it ended

Format 9 runs beside format 8 only, so no node of format 7 can plan, coordinate or add up for it. The code that kept work from such nodes was deleted, in the client, the command, the queue of submissions and the coordinator, and its tests with it.

A result that format 7 has already reported stays as it is, since a stored result never changes. The changelog of format 8 says which to submit again.

## Looked at again for format 10

Two more ways were weighed, against the stored clusters and backups of format 7. An ended job keeps its record, its progress and its result, and neither its plan nor its network.

- **Compute it again.** Format 7 kept no upload, and the job's end deleted its leaves.
- **Withdraw every result of format 7 that could be affected.** Nothing that is kept tells a fermionic norm with an imaginary weight from one without, so that would withdraw all checked norms, nearly all of them right. What users stored must open whole.

So no fix is possible: the two histories in "What stays open" leave the same bytes but for the value, and need different answers.
