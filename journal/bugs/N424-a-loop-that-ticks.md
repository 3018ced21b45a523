# N424. An endless loop that keeps ticking could hold a job for hours (minutes remain on large nodes)

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

It is what remained of [S14d](S14d-spinning-thread.md), and was found by reading. No such loop has been seen.

## Cause

A loop around a kernel ticks like healthy work, and one that is mostly in the operating system need not tick. Only the budget of a thousand times a block's predicted time found those.
A gang left such a member after 45 s, but not if it was its first or only one. The budget cannot be near the prediction: subnormal numbers can make a sound block many times slower, and a job fails at its third spin.

## Fix

There is a second, smaller limit, which fails no job. A member reports an *overrun* once a thread has used 25 s of processor time without a beat or a file's bytes, or a hundredth of its budget if that is more.
If all the other members only wait, the gang goes on without it, whatever its rank. The limit doubles each time, so a block that is slow everywhere still ends.
A busy host and a slow network use none of the thread's processor time, and a long block has a long prediction, so none of those counts.

## Test

`Standstill.AFirstOrOnlyMemberInALoopThatTicksIsLeft` fails without the fix. `HangDetection.ALoopThatTicksOverrunsLongBeforeItSpins` has the limits.
The other side is `APieceThatIsSlowOnEveryNodeIsGivenItsTimeInTheEnd`, `AMemberThatOverrunsWhileItsPeersAreBusyIsKept` and `WorkThatIsStarvedOrBeatsOrMovesAFileDoesNotOverrun`.

On real nodes of 2 GiB, on a busy host, a compute thread was sent into a loop that only ticks. A gang of one had saved work again after 47 s, against 77 s before, and a gang of two after 32 s. Each was run once.

## What remains

The 60 s hold only where a piece of work is predicted to take up to about 3 s of one core. The budget of nine hours on a node of 256 GB gives 324 s.
`HangDetection.ALoopThatTicksInTheLongestPiecesIsNotYetFoundWithinAMinute` is expected to fail. No limit on time can cure that, since a sound piece of that size takes half the minute.
The node that was left keeps spinning until its old budget ends. Meanwhile any gang that is given it loses it again after 5 s.

## Cost

A member's report has one more field. A sound piece that needs over 25 s, and over ten times its prediction, costs its job the work since the last checkpoint, once for each doubling.

## Dividing the limit among the threads helps, but does not cure it

A piece's limit was for one core, though many threads may share it. These are the longest limits, in seconds, in plans for 16 nodes of 256 GiB. The second figure divides them by the threads that share the piece.

| threads | strip of width 17 | matrices of 2^17 | circuit of 36 qubits |
|---|---|---|---|
| 1 | 40, 40 | 344, 344 | 388, 388 |
| 8 | 43, 43 | 2,749, 344 | 6, 6 |
| 64 | 185, 3 | 2,749, 43 | 6, 6 |

So a large product had 46 minutes, and not the five that were thought. Its limit is now divided (`ProductAllowance.IsForEachThreadsOwnPart`); that was not run on nodes of this size.
A phase's is not, since its threads share some passes and not others. The work between pieces has 88 to 193 s in all nine, which no thread shares. None would come under a minute.

## What was not done

Racing a gang that stands still, as [N240](N240-slow-node-computes-snapshots-again.md) does. It was rejected without being coded. By the clock alone, a long block, a batch of slices and an overloaded host all stand still too.
And a race needs as many nodes again, and a second read of the checkpoint, which is just what a gang of large nodes cannot have.
