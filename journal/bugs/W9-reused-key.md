# W9. A key that was used again for another network gave the first network's number

Found by the review of `6b9627d`, independently of the code.

## How it showed

A script derived its keys from a parameter, and was run again after a change. It got its old answers, with a tiny error estimate.
`expectations(..., idempotency_key=...)` did the same to itself, and gave one bond's energy for another's.

## Cause

Nothing tied a key to what had been submitted with it. `expectations` passed the one key to each of its jobs.

## Fix

Two fingerprints are kept with the key: of the upload's bytes, and of their meaning (`node/accept/fingerprint.h`). Every answer with an earlier job goes through
`Acceptance::repeat`, also when two nodes race. Equal bytes pass at once. Otherwise the upload is unpacked, and is refused unless it means the same.

Comparing only the bytes would have refused an honest second run of a script: quimb draws new labels for its bonds in each process, and a search for an order is random.

`expectations` gives its jobs the keys `KEY/0`, `KEY/1` and so on.

## Test

`test_a_key_is_refused_for_another_request` and its neighbours in `tests/test_job_identity.py`.

## Cost

One more pass of XXH3 over a job's tensors. The record `key-of/JOB` has changed. A key with the same network but another name, tolerance, `atol`, `verify` or `environments` is refused too.

Checked independently of the code: 15 variations of a network under its key, and five networks racing under one key at five nodes, six times. No answer was another network's. The same values in Fortran order count as another network, and are refused. That found N47.
