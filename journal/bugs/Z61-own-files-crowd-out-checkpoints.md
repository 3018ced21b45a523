# Z61. A job's own files can leave no room for its checkpoints

Found by `test_a_job_gets_the_nodes_that_its_checkpoints_need`, on an overloaded host. It failed or would have in two runs of three, one of them at `05b1e738`, and lost two members in the third.

## How it showed

Every save after the first failed on three members of eight, with "no room for 10.6 MiB: 15.1 MiB is free within its budget of 40 MiB, and 5 MiB must stay so". The job ran on, and said so.

## Cause

The plan counts on 35 MiB of each disk, and its checkpoints need 29.3. Those three members held 6.3 MiB of other files, presumably the three copies of the job's upload, leaves and plan, for which the plan leaves no room.
One or two such members are left out. Three are taken for a trouble of the whole cluster, so the gang stays as it is, though four nodes are idle.

## What failed

Taking three times the leaves' size off each member's room. That job has eight blocks, so no larger gang helps, and it was then said not to fit at all. So was the job of `PrepareJob.AJobIsLaidOutForTheGangThatItsDisksAskFor`.

## Fix

A gang may leave three members for want of room, as many as a file has copies, if it can do without them. The test then passed three times of three on a busy host, though those runs may not have met the case. `Recovery.AGangDoesWithoutAsManyFullMembersAsAFileHasCopies` forces it in the simulator.
The plan still counts no room for the job's files, so a cluster without spare nodes can be left without checkpoints, and says so.

## Not tried

- Let a member that has room for shards, but not for a spill too, send from memory and stay a holder.
