# N421. A job did not go back to a checkpoint within the operation that it had begun again

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

In a test of the coordinator. A checkpoint held nine tenths of a long operation, and was set aside while its holders were away. When they returned, the gang was a tenth into that operation, and went on.

## Cause

The coordinator compared whole steps, and both were at the same one.

## Fix

For a checkpoint within an operation it compares the gang's headway with the part that is saved (`Gang::is_behind`).

## Test

`LongOperation.AGangThatBeganItAgainReturnsToALaterStageWhoseHoldersAreBack` failed before. `AGangThatHasPassedThatStageGoesOn` shows that a gang which is ahead is left alone.

## Cost

None.
