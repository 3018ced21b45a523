# S7. A recall had no deadline

Found by the review of `6b9627d`, independently of the code.

## How it showed

A struck job waited for over 75 s for the surplus of a job that was inside one long product. A job whose checkpoints did not fit kept all nodes from another user, while it was shown as `paused`.

## Cause

A recalled gang ended only at a saved checkpoint or at its range's end.

## Fix

The allocator tells a job who waits for its recalled nodes. The gang then saves after its next operation, and is stopped unsaved if it has not within 15 s for a struck job, or about 20 s for another.
Each such loss is added to the next deadline of the second kind, until the job saves. So a stream of short jobs cannot keep it from ending.

A job is shown as `running`, with the reason, until its gangs have stopped.

## Test

`Standstill.AStruckJobDoesNotWaitForTheEndOfAnothersLongOperation`, `…AJobThatCanSaveNothingMakesWayAndStillEnds` and `…NoWorkIsThrownAwayMerelySoThatAnotherJobCanGrow`.

## Cost

A job that cannot save in time loses its unsaved work. A new job may wait for as long as such a job has already lost. A drain still waits for a checkpoint or the range's end, since it promises to cost nothing.
With a checkpoint interval of over 10 s, a gang agrees on whether to save at least every 5 s, and not only twice in an interval. `Loan`, `Order` and `Progress` have new fields.

Checked independently of the code: a job that fails at every try showed [N94](N94-vain-tries-stop-others.md).
