# K12. Some operations on a result silently did nothing

Found by independent tests of the clients and of changes of plan.

## How it showed

`m.transpose(-1, -2)` of `ncon`'s result gave `m`, since those are its labels. `np.fill_diagonal(r, 0)`, `np.copyto(r, 0)` and `np.asarray(r, copy=False)` wrote into a copy.

## Cause

Numbers were always read as labels, and the doubt was raised only by a later sum with other labels. numpy's functions got a writable copy of the value.

## Fix

`transpose` raises if its numbers give one order as labels and another as positions, and spells out both. Exempting the case in which the positions change nothing was tried first. But a loop over permutations passes that one too, and would get a wrong tensor.

numpy's functions get a read-only array, so no list of those that write is needed. If one returns a view of it, it is called again with a writable one. `copy=False` raises, as numpy's protocol asks.

## Test

`tests/test_silent_operations.py`.

## Cost

A transpose by labels such as `ncon`'s must now be written with `np.transpose`, or `.T`.
