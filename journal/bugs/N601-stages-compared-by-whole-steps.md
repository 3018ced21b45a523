# N601. Two checkpoints within one operation were taken to be equally far

Found by a tester.

## How it showed

A gang once broke on the missing shards of a superseded checkpoint that lay within an operation. That run was not repeated; tests showed two faults, of which the first would explain it. Both cost only time.

- The collector removed such a checkpoint while a gang was still reading it, if its successor lay in the same operation.
- When a gang failed, its duplicate carried on from early in an operation, although a later stage of it was saved.

## Cause

`checkpoint_is_needed` and `hand_over_to_duplicate` compared whole steps. The steps of an operation are all completed at its end, so every stage of it has the same number.

## Fix

Both count the steps within the operation too. The coordinator's own guard, `Gang::reads`, was right: a member reports no headway until it has read its checkpoint. Since [N701](N701-collected-while-a-member-read-it.md) the collector goes by that guard too.

## Test

`CoordinatorInALedger.AStageIsNeededWhileAGangMayReadItThoughALaterOneIsSaved` and `Coordinator.ADuplicateTakesOverOnlyIfItHasPassedTheSavedStage`.

## Cost

None.
