# N420. Three integers of the API had become fractions

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

By reading the change for [S10c](S10c-long-operation.md). Within a long operation, a gang's `current_step`, `checkpoint_step` and `resumed_at` were numbers such as 2.25.
The API had declared them integers, and says only that replies may gain keys. A client with types could not have decoded the status of such a job.

## Cause

The fraction was added to the old fields.

## Fix

They are rounded down again. The new key `fractional_steps` has all three with their fractions.

## Test

`tests/test_long_operations.py` reads the plain reply while a checkpoint lies within an operation. `tests/test_openapi.py` checks the new key.

## Cost

The Python client and the status page still show the fractions, or `checkpoint_step` would seem to stand still for hours. So a Python script that needs a whole number there must round it.
