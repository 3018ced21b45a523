# N162. The same values in Fortran order were refused under their key

Found by a developer, while fixing or checking other bugs.

## How it showed

A submission was repeated under its idempotency key with `np.asfortranarray` of its arrays, and was told that the key belongs to another network.

## Cause

[W9](../README.md#bugs)'s fingerprint takes the entries in the order of the file, and numpy saves an array as it lies in memory.

## Fix

With a key of the user's, the Python client writes every array in C order.

## Test

`test_a_key_finds_its_job_though_the_arrays_lie_otherwise_in_memory` in `tests/test_job_identity.py`.

## Cost

One copy of each array that is in another order. Two files of one's own, in two orders, still counted as two networks, until
[N785](N785-fortran-order-in-files.md) replaced this fix.
