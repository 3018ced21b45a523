# A9. The name of a `log_contract` gave Z for log Z

Found by an independent test of names.

## Cause

The client takes the logarithm, but the job kept the bare name. `einsum` of booleans did the same with its counts.

## Fix

Both submit their jobs as parts. All other calls that finish a value already did.

## Test

`test_a_name_never_gives_what_the_call_had_yet_to_finish`.

## Cost

Such a job is now named `NAME (part)`.
