# N1482. Saves took most of the time if the interval was shorter than they were

Found by the soak, on an overloaded host. It is what [N920](N920-slow-saves-starved-the-job.md) left.

## How it showed

With `--checkpoint-seconds 0.7`, a job whose saves took 9 to 20 s was saving nearly all the time.

## Cause

The rule for rests had three gaps. Saves of over 6 s rested for only a quarter of their time, and those under half a second not at all. And only the first member's own time counted, though a gang saves for as long as its slowest member does.

## Fix

Two saves in a row are followed by a rest as long as the quicker of them, whatever their length. It is still at most an eighth of the task's time so far, so that a short task risks little.
The members already tell each other whether they are still saving, and the first now times the save by that. No message changed.

The coordinator knows the slowest member's time too, and could have lengthened the interval. That was not built, since the wait for a narrow place would have grown with it.

## Test

`SavingPace.SavesOfAnyLengthTakeLittleMoreThanHalfOfALongTask` and `ExecutorTest.TheMemberThatTimesTheSavesHearsThatAnotherIsStillAtOne`. Three figures in the older `SavingPace` tests follow the new rule.

A strip on six nodes, at an interval of 0.05 s, saved 2.2 and 1.8 GiB, against 2.1 and 2.6 before. Its times varied too much on those busy cores to show a gain.

## Cost

With an interval shorter than two saves, a failure can cost up to one save's time more. Saves that steadily take over 8 s now come more than 15 s apart, which the soak's checker reports; before, that began at 12.5 s.
The default interval was already at least two saves.
