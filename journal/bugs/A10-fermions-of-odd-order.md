# A10. Fermions of Z3 got a number that depended on their order

Found by an independent test of symmetries.

## Cause

Charges of odd order do not conserve the parity, and only the array's total parity was checked.

## Fix

In a group of odd order each block is checked, and one that changes the parity is refused.

## Test

`test_fermions_whose_group_does_not_keep_the_parity_are_refused`.

## Cost

None.
