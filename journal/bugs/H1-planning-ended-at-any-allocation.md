# H1. A valid submission crashed its node, and was then refused for an hour

Found by an independent test of planning.

## How it showed
A client hung up while a trace of 900 matrices was planned, and the node aborted with a double free. No fault was needed either: a small upload is first planned as an instant job,
which is given up after 0.3 s. The other nodes then refused the upload as one that crashes nodes.

## Cause
Planning that was stopped, or out of time, was ended by an exception from its next allocation, wherever that was. Three places did not bear that: see [N993](N993-a-planner-was-taken-for-crashed.md), which mended them.
But ordinary use still drew one of thousands of places by lot, and no sanitizer could try any of them, since a sanitizer has its own `operator new`.

## Fix
- Time limits, clients that hang up and gangs that recall their memory end planning only at *stopping points*: `heed_confinement()`, in 17 places of the planner, and each use of a file.
- An allocation still fails if it would exceed the planner's memory, since the cap cannot wait. It also fails if ended work computes for 2 s without a stopping point, so that
  a loop which lacks one cannot bring back [C2](C2-planning-ignores-its-stop.md).
- So every allocation must still bear an exception, and a test now shows that with the address sanitizer.
- Checking an upload and cutting off its options are no longer confined. Only their use of files stops.

The stopping points were placed by measuring the processor time between two, on 19 networks of up to 25,000 tensors. With one in the search and one in the layout, the longest gap was 2.6 s, in a bisection of 4,000 tensors with hyper-indices.
It is now under 0.2 s on all, and under 0.03 s on most.

## Test
`ConfinedWork.EndsAtTheFirstStoppingPointOnceStopped` and `EndsAtAStoppingPointWhenItsTimeIsUsedUp` have the rule.

`tests/test_ended_planning.py` takes twelve uploads through the node's own `contract_instantly` and `JobPlanner`, from the unpacking to the written plan. At each new place of an allocation or a stopping point,
about 6,500, a copy of the process meets a breach, and must report it as a lack of memory. The program has the sanitizer's allocator in every build, and is fully instrumented by `make sanitize`.
With all that planning runs instrumented, and also at the second and fourth visit of each place, none of 16,791 copies failed.
With the old `grid.cc` it reports five double frees. It replaces `EndedPlanning`, which tried `prepare_job` alone, on two networks and with no sanitizer.

## Cost
Planning ends up to 0.2 s later than before. The test takes 40 s. It tries one search thread only, since a copy of a process has no others.

## What was not done
- Never throwing from an allocation. One block can be larger than the node, and it is written before any stopping point.
- Leaving the thread without unwinding, and freeing its blocks. That would leak its files and locks, and free tables that it has made for all threads.
- A process of its own for the planner: see C2.
