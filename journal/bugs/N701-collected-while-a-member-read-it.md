# N701. The collector could remove a superseded checkpoint that a member was still reading

Found by a tester.

## How it showed

By reading, and then in a test. Rank 0 of a gang has restored its part and passed the step of a newer checkpoint, while another member is still reading. The older checkpoint counted as not needed. Its removal would break the gang, which costs time and no saved work.

## Cause

The collector guessed who might be reading from the gangs' steps. Those are rank 0's, and a step may need no exchange. [N601](N601-stages-compared-by-whole-steps.md) had refined the same guess.

## Fix

The coordinator knows, from every member's reports. It writes which checkpoints are being read in each of its transactions, so also in the one that removes a manifest. The guess is gone.

## Test

`CoordinatorInALedger.AStageIsNeededWhileAGangMayReadItThoughALaterOneIsSaved`, which now drives a coordinator and keeps N601's case.

## Cost

A new field in format 6, `Progress::being_read`. It is empty unless a gang is restoring.
