# N1527. A gang that gets notice during a save stops on that save (open)

Found by the soak, with seed 100021. SIGTERM came 3.2 s into a save, and the gang redid 3 s of work, with its grace unused.

## Cause

`Coordinator::note_capture` lets a gang with a leaving member retire on any checkpoint, even one that began before the notice.

## Fix

None has been tried. The gang would have to save once more where its grace allows.

## Test

None. The soak's `gangs_save_at_a_notice` accepts the save that was under way.

## Cost

About one save's time of work, for each such notice.
