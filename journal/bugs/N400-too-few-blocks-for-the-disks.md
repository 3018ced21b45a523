# N400. A job was given more nodes for its checkpoints, and still never saved one

Found by a developer, while fixing or checking other bugs.

## How it showed
`tests/test_small_disks.py::test_a_job_gets_the_nodes_that_its_checkpoints_need` failed on two cores. The job got eight nodes and no warning. Each checkpoint "could not be saved by 4 of 8 nodes".

## Cause
Disks were counted as if a checkpoint were shared evenly, but a member holds whole blocks. The program had been laid out for the two nodes that the cores could keep busy, in four blocks.
So four of the eight members had twice the part that was planned, and four had none.

## Fix
The disks are fitted to the member that saves most. If that takes more nodes than even parts would, the same order is laid out again for the gang that the disks ask for, and the plan that needs fewer nodes is kept.

## Test
`PrepareJob.AJobIsLaidOutForTheGangThatItsDisksAskFor` and `CheckpointPlaces.NoMemberSavesMore*`. On two cores the job above saved nothing in 2,000 steps before, and saves from step 91 now.
`CheckpointPlaces.AJobGetsMoreNodes*` expected 30 nodes, on which some member's blocks did not fit. It now sizes the disks by the largest part.

## Cost
On tight disks a job may need a node or two more, or one more layout. One whose blocks cannot be shared well enough now gets the warning.
