# C2. Unpacking and layout went on after their client had gone, and held the memory that gangs needed

Found by the review of `6b9627d`, independently of the code.

## How it showed
After an upload of 5 MB, a hang-up and a revocation, a node went on unpacking for a quarter of an hour. A request for environments that could never fit did
the same in the layout, for minutes. Both had borrowed the gang's memory, so other users' jobs on that node stood still.

## Cause
Only the search for an order looked at the stop token. The upload's 20,000 entries shared one stream of empty deflate blocks, so each cost megabytes of
inflating. The layout looked at its deadline only once some program fitted.

## Fix
- Unpacking and planning run *confined* (`base/confinement.h`). Once the client has gone, a gang wants its memory, or a stage has used 400 s of processor
  time, the next allocation or use of a file throws. So no stage has to remember to look, and none that is added later.
- libzip reads through a `File` (`network/zip_source.h`), so that holds within one entry too.
- An archive whose entries together are longer than itself is refused. Unpacking then takes time in proportion to the upload and its tensors.
- Most of the layout's time went into the tables of [C8](C8-planning-overruns-the-cap.md). The two networks that showed it are now refused in 2 and 3 s.

A process of its own for the planner was considered. It would be stopped and bounded by the kernel, but its libraries and its copy of the network would take much of the 8 MiB
that the smallest node holds back. The deadline is in processor time because the planner has a low priority: by the clock, a busy host would refuse valid jobs.

## Test
`ConfinedPlanning` ends a layout that is given no stop token, for a client, a gang and its time. `ConfinedWork` has the rules. `tests/test_bounded_acceptance.py` has the two uploads.

## Cost
Confined code must bear an exception at any allocation, and a destructor that allocates must leave the confinement. A loop that neither allocates nor uses a file is not interrupted.
Under a sanitizer, which has its own `operator new`, only files are checked.

## Checked independently of the code
The stop was looked at only at every 256th allocation, so work that seldom allocates went on. Now it is at each (`ConfinedWork.EndsAtTheFirstAllocationOnceStopped`).
The stacks of a sample of confined allocations were searched for a `noexcept` frame, which would end the node, while some thirty jobs of 4,000 tensors were planned. None had one.
