# N1305. The sign of `c_dagger @ c` followed its labels

Found by an independent test of fermionic observables. With the labels "a" and "b", the number operator was -n.

## Cause

symmray keeps both labels as dummy modes, sorts them, and puts the sign of that into the entries. We dropped the modes and kept the sign.

## Fix

The order of the factors cannot be recovered, so an operator with two such modes is refused, with the remedy.

## Test

`test_an_operator_whose_sign_follows_its_labels_is_refused`, which fails with the fix undone.

## Cost

Products whose labels happened to be in order are refused too.
