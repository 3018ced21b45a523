# N834. A node that fell silent was waited for by the size of the file

Found by a tester.

## How it showed

A node was paused while it took a copy of a result of 1.3 GB. The job stood for 69 s as `running`; with 50 GB it would have been 42 minutes. In a repair, the same stopped all other repairs for 132 s.

## Cause

A sound node is silent while it checks and syncs a file, so it got time at 20 MB/s. Nothing asked whether it was still there.

## Fix

That time is only for a node that answers a large echo meanwhile (`Absences`, in `store/roll_call.h`). Beside one that has not for 4 s another is tried, and a question about a copy or a shard is given up after 5 s. A second tester showed that a node whose disk hangs still echoed, and was waited for. Once it has withdrawn it now gives 503, which counts as no answer.
The tester also read that a copy may be collected as surplus while a repair waits for the others. So a repair that took over a minute looks for its copies again before it records them. No test shows that part.

## Test

`Spreading.OnlyANodeThatAnswersRollCallsGetsTheTimeOfAHugeFile` and `Blobs.AnAbsentHolderOfAHugeOneIsNotWaitedFor`, which without the fix wait for hours; and `Spreading.ANodeThatHasWithdrawnIsAbsentThoughItAnswers` with `Restoring.ANodeThatHangsSaysSoInItsEcho`.

## Cost

An echo of 10 KiB a second to each node that is being waited for.
