# N802. A job that waited for dead nodes kept room that it did not use

The wait that is described at the end is now [much rarer](9-Q5-two-older-waits.md).

Found while fixing [N801](N801-sums-fitted-to-dead-disks.md). It is fixed in part.

## How it showed

A job had made all its sums, and no live disk could add them up. Later jobs with large results waited for disk for as long, though theirs would have fitted, and did not say that the job ahead was stuck.

## Cause

Since [S1](S1-deadlock-on-sums.md), a job that has begun keeps its whole share of the disks. That includes the room for adding up, and for runs that it may never need.

## Fix

While such a job is stranded, it keeps only what its sums take. An attempt to add them up leaves nothing behind if it fails, so no two jobs can wait for each other.
A job that still has to wait says that one ahead of it is held up, and that cancelling that one would free the room.

## Test

`Allocate.AJobThatCannotAddUpItsSumsKeepsNoMoreRoomThanTheyTake`.

## Cost

The allocator does not know of the runs that a doubt has added, and leaves their sums out of this count. They must fit in the half of the remaining room that S1 leaves unused.

## What stays open

A job that lacks nodes *before* it has made all its sums keeps its whole share. If that were lent, and the nodes returned, there would be two choices. Either both jobs run, and can deadlock as in S1.
Or the first waits for the whole life of the second, and breaks the promise to resume. `Allocate.AJobThatLacksNodesHalfwayKeepsNoRoomForSumsThatItHasNotMade` is expected to fail.
Jobs with small results are not held back.

## Since then

The second choice was taken for a job that has had no nodes for five minutes. It keeps the room of what it has made, and waits for the rest when its nodes return. That delays one job by the life of others, where it had delayed all others without end. The test passes.
