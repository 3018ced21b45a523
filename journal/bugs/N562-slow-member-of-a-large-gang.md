# N562. A slow member kept a gang from resuming, unless a whole second gang was idle

Found by a tester.

## How it showed

A gang of three, of a job that needed two nodes, had one member that was 25 to 50 times too slow. Two sound nodes were idle. The job made no step for 65 to 110 s.
By reading, a gang of several with over 256 MiB each to read, which is nearly every large one, waited for such a member however long it took.

## Cause

The only remedy was a race, by a gang of the same size, and only for small checkpoints. Members were compared with each other only once their gang had made a step.

## Fix

Members are compared during a restore too. Each report says whether its member is waiting for its peers, which tells how long each has worked. Once the gang is late, it goes on without a member
that has worked for 15 s, longer than it has waited, and three times as long as any other for its share. That needs no second gang, only that the job can do without the node.

These keep sound nodes from being left. Time counts only once all have the job's inputs, which a newcomer must fetch. Rank 0 is allowed for the sum that it reads.
Where the host or the network is slow, nobody stands out. And no more than two nodes are left until the job has saved work.

A racer may now also be smaller than the late gang. In a first attempt such a winner at once grew onto the slow node, and was late in its turn. So the loser's slowest member becomes a suspect.

## What was left at first

Where a restore is only reading, with no exchanges, the sound members wait only once they have finished. The slow one stands out after three times their time, and the checkpoint is then read again.
That breaks the 60 s if the reading takes over about 13 s, and there is no race: with 20 s, the job goes on after about 85 s, where it used to take as long as the slow node did.

A smaller ratio is no cure. At 20 s even a ratio of two is too late, and where the shards lie can make that difference between sound nodes. Members would have to report how many bytes they have read,
and the time that they have waited for holders would have to be told from their own.

They now report those bytes, and are compared by their time for a byte, so a slow one stands out as soon as its gang is late. The time waited for holders needed no telling apart:
a slow holder delays more than two readers, and is hedged. The first try changed only the cost, and gained nothing, since sound members counted as slow until they had waited as long as they had worked.
The members are now sorted by cost, and the first one or two are left if a gap of three follows them. This was shown in the simulator alone.

## Test

`Uneven.AMemberThatKeepsALargeGangFromResumingIsLeft` and `Uneven.ASmallerGangMayRaceAndDoesNotGrowOntoTheSlowNode` fail without the fix. `Uneven.NoMemberIsLeftForARestore...` is the other side.
`Uneven.AMemberThatIsSlowToReadALargeCheckpointIsLeftInTime` has the rest.

The search of full clusters now also owes a job its minute after a second strike, though it had made way after the first. Checked independently of the code: that is stricter.

## Cost

The sound members' restore is done twice. A node that is slow only for a while may be left just before it would have finished.
