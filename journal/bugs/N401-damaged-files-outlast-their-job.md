# N401. A damaged copy of a finished job's network, plan or sum kept its room until the job was deleted

Found by a reviewer of earlier fixes, who had not written them.

## How it showed
By reading the fix of [N203](N203-same-misread-twice.md), and then in the test.

## Cause
When a job had ended with a result, the collector removed its other files by listing them. Those set aside as damaged are not in that list.

## Fix
They go in the same round. A damaged copy of the result still waits for three good ones.

## Test
`Care.ADamagedFileGoesWithTheSoundOnesWhenItsJobHasEnded`, which failed without the fix.

## Cost
None.
