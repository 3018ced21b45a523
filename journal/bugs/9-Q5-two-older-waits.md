# 9-Q5. Two older waits

Both were shown by an independent test of changes of plan.

## A job with a `gang_size` was paused for good by two failures

With `gang_size=8` on eight nodes, a lattice was planned with no nodes to spare. Such a job never followed its cluster, so after two failures it stayed paused beside six idle nodes.

It now follows a loss like any other job. It goes on from its checkpoints under a layout for the nodes that are left, or else gets a fresh plan without the option. Until then it looks for no more nodes, and keeps no narrow checkpoint, so a job that loses none runs just as before.
A coordinator of format 9 would have begun such a job again, so this holds for jobs that are accepted once the format is 10.

Planning it with two nodes to spare was the other option. That would change the plan of everyone who passes the option, mostly to measure a gang of just that size.

The test is `test_a_job_with_a_gang_size_goes_on_after_two_failures`.

## A job that was away for five minutes waited for the life of others

Such a job lends the disk room that it has not used ([N802](N802-stranded-job-keeps-the-disks.md)). When its nodes returned, it waited "for disk" until the later job that had taken the room had ended.

It now gets the room back, the oldest job first. As few later jobs as need be save and pause, and keep only the room of the sums that they have made. No sum is deleted, and the job that was let in last can still always end.
If the later job's sums have already taken the room, the first still waits for it. The only other way would be to delete finished work.

The tests are `Allocate.AJobThatLacksNodesHalfwayKeepsNoRoomForSumsThatItHasNotMade`, which had expected the wait, and `Allocate.AJobThatWasAwayWaitsForOneWhoseSumsHaveTakenItsRoomAlready`.

It costs the later job a pause for the rest of the first one's life, which it would have spent queued if the first had never been away.
