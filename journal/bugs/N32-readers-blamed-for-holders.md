# N32. A job stood still while its members were blamed for a checkpoint that none could read

Found by a tester, in the check of the promises.

## How it showed
In the check of the promises, two holders of a checkpoint had been wiped and a third was cut off. A job of 8 nodes on 9 stood still for 77 s, with
"6 of those have just failed it". The other cases below were found by reading.

## Cause
- Every member that could not read was excluded, but only the first of each gang counted towards the three that set a checkpoint aside. If the same
  member came first each time, as it may when a job needs every node, the checkpoint was never set aside.
- With two holders wiped and a third gone from the cluster, the reader was blamed, though it knew that no reader could do better.
- The coordinator then took a roll call of the holders for their return. The wiped ones answered, so it ended gang after gang in vain.

## Fix
All readers count. With the third, or with a fourth gang, the checkpoint is set aside and nobody more is excluded. A reader that needs a holder which is not live
says that, and is not blamed. The coordinator asks the holders which shards they have (`list-shards`).

## Test
`FaultPolicyTest.ACheckpointThat*`, and `Restoring.AJobWaitsForTheOneHolderThatItNeedsBesideTwoThatAreWiped`. The case was not run again on real processes.

## Cost
One more call between nodes. Holders list their files without reading them, so two rotten shards beside an absent one still cost gangs, ever more rarely.

Checked independently of the code: on eight real nodes, one holder was paused and two lost their shards. One gang failed to restore, the job went on from the start after 42 s, and went back to the checkpoint when the holder woke.
