# B3. A right fermionic state vector raised `Inexact`

Found by an independent test of fermions.

## Cause

The signs put its open indices on several tensors, so each entry was judged as a problem of its own.

## Fix

An open index that only the signs have spread is sent as `joint`.

## Test

`test_the_signs_of_fermions_make_no_problems_of_a_state_vector`.

## Cost

None.
