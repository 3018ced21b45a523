# N1011. A sweep was left with one node beside hundreds of idle ones

## How it showed

In `night --crowd` the sweep of 10,000 samples took 43 and 65 s with seed 96001. It had taken 4.5 s with seed 95006, at `1047c3e4`.

## Cause

We took it for a regression, but the seeds explain most of it. The sweep is submitted at the start, and planning it takes 1.5 s. With seed 95006 two of the night's jobs arrive within 2 s, and with 96001 seven.
A job that is admitted first gets all the idle processors, and keeps its nodes while others find idle ones. But once wide gangs fill the processors at their fewest nodes, nothing is left to share out.
The sweep then waited until it was due, and ran on its fewest nodes: one, which had a third of a core.

Its work has also doubled since, to about 25 s of one core, because [each sample is now computed twice](N988-lanes-share-a-fault-with-their-check.md).
The allocator's test shows the single node. The nights themselves were not run again.

## Fix

A job of independent tasks gets idle nodes up to the number of cores divided by the number of long jobs that run. All such jobs together add at most one thread to a core. Gangs get no more, since a larger gang sends more.
Beside three wide gangs on 32 cores the sweep now has eight nodes. It may still wait for processors until it is due, which is 8 s there.

In the forecast of the standard night on 32 cores, the length is unchanged (212.9 s for 212.5), and the median turnaround falls from 77 to 71 s. Clusters with one node a host are not affected.

## Test

`Allocate.ASweepGetsAShareOfProcessorsThatWideGangsFill`.
