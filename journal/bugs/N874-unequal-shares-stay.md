# N874. Users' shares stayed unequal after a failure

Found by a tester.

## How it showed

In [the check of the promises](../measurements/promises-checked-again.md), two users stayed at 5 and 3 nodes for 60 s after a kill. P28 promises equal shares. On 512 nodes it could have been 383 and 129, for as long as the jobs ran.

## Cause

Nodes were recalled for a running job only if it had half its share or less (`grow` in `allocate.cc`).

## Fix

They are now also recalled from a user who is above their share, for one who is below theirs and has at least two nodes fewer (`evening_out.h`). So the odd node stays where it is. No job is stopped, and no unsaved work is lost.
The job that gets them must be able to use them, must grow by the 15% for which a gang is regrouped at all, and must save ten times what the other's checkpoint and restore cost. Neither job may be recovering, or have only just started.

## Test

`Allocate.SharesThatDeathsHaveMadeUnequalAreEvenedOut`, `Allocate.OwnersSharesAreEqualAgainAfterADeath` and `Sharing.SharesAreEqualAgainAfterKillsAndThereItRests`.
`Allocate.TheOddNodeIsNotHandedToAndFro` and `Allocate.SharesAreNotEvenedOutWhereThatWouldNotHelp` show the limits. The tester's nine nodes now end at 4 and 4.

## Cost

A failure can cost another user's job a checkpoint and a restore, and again if the node returns. In 200 simulated clusters of 7 to 24 nodes, with two faults each, the rule recalled nodes 37 times, and only once later than a minute after the last fault.
A job can still stay about an eighth short of its share. One that has just spared a node for planning gives up no more for 120 s.
