# K12. Some operations on a result silently did nothing

Found by independent tests of the clients and of changes of plan.

## How it showed

`m.transpose(-1, -2)` of `ncon`'s result gave `m`, since those are its labels. `np.fill_diagonal(r, 0)`, `np.copyto(r, 0)` and `np.asarray(r, copy=False)` wrote into a copy.

## Cause

Numbers were always read as labels, and the doubt was raised only by a later sum with other labels. numpy's functions got a writable copy of the value.

## Fix

`transpose` raises if its numbers give one order as labels and another as positions, and spells out both. Exempting the case in which the positions change nothing was tried first. But a loop over permutations passes that one too, and would get a wrong tensor.

numpy's functions get a read-only array, so no list of those that write is needed. If one returns a view of it, it is called again with a writable one.

## Test

`tests/test_silent_operations.py`.

## Cost

A transpose by labels such as `ncon`'s must now be written with `np.transpose`, or `.T`.

## What an independent test of the fix found

`np.nan_to_num(r, copy=False)`, `np.median(r, overwrite_input=True)` and `np.ma.masked_less(r, 1, copy=False)` had given right values, and now raised. They only give numpy leave to skip a copy.
So `copy=False` gives a read-only array, and only a write into it raises. The medians and quantiles, which leave their input undefined, get a writable copy. So does `nan_to_num`, which finds nothing to replace in a result.
See `test_leave_to_skip_a_copy_gives_the_value_and_spoils_no_result`.
