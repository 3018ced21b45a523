# N1241. An idempotency key took a request with other `joint` indices, or `whole_tensors`, for the same

Found by an independent reading of the code.

## How it showed
`Inexact` advises `whole_tensors`. A user who added it and kept the key was given the first job again, with no word. Likewise a job whose open indices were judged as one problem answered a request to judge each by itself.

## Cause
`fingerprint_of` covered neither.

## Fix
It covers both. A job stores the new fingerprint once the cluster has format 8, and a stored one may match either form. So the keys of older jobs still find them.

## Test
`test_a_key_is_refused_for_another_request[whole_tensors]` and `test_a_key_is_refused_if_other_indices_are_to_be_judged_together` in `tests/test_job_identity.py`. `tests/test_upgrade.py` repeats a key of each release.

## Cost
Such a repeated submission is now refused, and needs a new key. Jobs that an older release has accepted are compared as before.
