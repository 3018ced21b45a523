# N1242. An instant job hid bugs and damage

Found by an independent reading of the code.

## How it showed
A disk that misread an upload during an instant job left no trace. Nor would a failed check of the engine: the job went the usual way.

## Cause
`contract_instantly` caught every exception as a sign that the job is no instant one, and logged it only for debugging.

## Fix
Only a refusal, or something that is unavailable, is such a sign. All else is logged as an error. The job still goes the usual way, which checks the upload and the plan again: failing the submission would deny the user a right answer.

## Test
`test_damage_that_an_instant_job_meets_is_logged` in `tests/test_failing_disk_at_submission.py`.

## Cost
None.
