# C8. Planning took a node of 64 MiB to 260 MiB

Found by the review of `6b9627d`, independently of the code.

## How it showed
While it refused the environments of a 20 x 20 lattice with bonds of 4, or an upload of 3 kB, a node grew to four times its cap. 4,000 tensors whose indices were each
on 60 of them took a node of 32 MiB beyond its own.

## Cause
The planner's memory was estimated from the numbers of tensors and axes, and never checked. To say how many nodes a job would need, the cost model built a `BlockMap`
with two words for each of up to 2^24 members. The greedy search kept every pair of tensors that share an index.

## Fix
- The program's `operator new` counts what the planner's threads hold (`base/confinement.h`). Beyond its memory the node borrows more from the gang's part, and beyond
  the cap the job is refused with the figures, or referred to a larger node. The holes that small blocks leave count until they have been given back to the system.
- A `BlockMap` of equal members has no table.
- In a greedy search each tensor offers only its best steps: at least 16, and 65,536 shared among all tensors.
- A cached plan is fetched or sent only if it fits. It could take 64 MiB on any node.
- TLS's memory is no longer counted as free for the largest planning.

## Test
`tests/test_bounded_acceptance.py` watches the nodes from outside, also for 6,000 such tensors, which still outgrow a node of 32 MiB and are now refused. `ConfinedPlanning`
and `ConfinedWork` have the rules. The planner's fuzzer, which allows no block of 64 MiB, finds the table in the old code.

## Cost
Each allocation in the program reads one thread-local pointer. Memory that is reserved and never touched counts, so a job at the very edge of a small node may be refused that
was accepted before. What C libraries allocate is not counted; libzip's part is paid for in advance, as before.

Checked independently of the code: a third of the night's small shapes, padded to 4,000 tensors, with and without environments, on five nodes of 64 MiB. The same were accepted as before the fix.
