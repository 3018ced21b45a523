# N1482. Saves take most of the time if the interval is shorter than they are (open)

Found by the soak, on an overloaded host. It is what [N920](N920-slow-saves-starved-the-job.md) left.

## How it showed

With `--checkpoint-seconds 0.7`, a job whose saves took 9 to 20 s was saving nearly all the time.

## Cause

The rule for rests has three gaps. Saves of over 6 s rest for only a quarter of their time, and those under half a second not at all. And only the first member's own time counts, though a gang saves for as long as its slowest member does.

## The fix that was undone

Two saves in a row were followed by a rest as long as the quicker of them, timed by the gang's slowest member. Saves then took at most 52% of a long task.

But a gang must not compute for 15 s beyond the interval without a checkpoint. With saves of 8 s, no rule can keep both. A long product, on five nodes and one busy core, went unsaved for 20 s in two runs with the fix, and for 12 and 16 s without.
The load varied, so that is no proof. But the user who sets a short interval has asked to lose little work, so the fix was taken out again.

## Test

`SavingPace.SavesThatOutlastTheIntervalDoNotYetLeaveHalfOfTheTime` is expected to fail.
