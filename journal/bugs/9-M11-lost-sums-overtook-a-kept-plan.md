# M11. Sums that were lost or out of reach made a job drop a sound plan

An independent test of changes of plan named it as a lead, and the simulator showed it.

## How it showed

A sliced job is 70% done when a third of its nodes fail, with the holders of its sums. It begins a fresh plan, and gets nearly half way. Nodes return, without those sums, and the job goes back to its first plan. Ten minutes later it dropped the fresh plan, as overtaken. At its end it found the sums missing, and computed them again.

## Cause

The lead was that sums which are set aside still count. They did, but that was the lesser part. Nothing reads a sum before the job's end, so the coordinator did not know that any was missing.

## Options

| | verdict |
|---|---|
| Keep every plan until the job ends. | The disks would hold both plans' work for hours. |
| Trust the repairer's count of lost files. | It is for the whole cluster, and may be minutes old. |
| **Ask the holders before a plan is dropped.** | Chosen. It happens once for each plan, and uses the call by which a job looks for sums that are away. |

## Fix

When a kept plan seems overtaken, the coordinator has the holders check the present plan's sums, 64 in each round. Any that none confirms is set aside, and computed again unless it returns. Only sums and checkpoints within reach count for overtaking.
Sums that all their holders deny no longer count when the job chooses between its plans either, so it goes back to the better one.

**What is left.** Sums that are only away still count in that choice. Otherwise a passing outage would send the job to a worse plan, whose work would then overtake sound sums. So if their holders never return, the job may finish on the slower plan. It deletes nothing on the way.

## Test

`FollowingTheCluster.SumsThatAreLostOrOutOfReachOvertakeNoKeptPlan`. The simulator's checker no longer counts lost sums as work.

## Cost

The holders read each sum once more, and a kept plan stays a second longer for each 64 sums. Sums of up to 2 KiB are in the ledger, and are not asked for. At first they were, and a short job then ended before it had dropped its old plan.
