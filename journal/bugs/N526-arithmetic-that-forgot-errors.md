# N526. Arithmetic on results forgot errors, and compared a zero wrongly

Found by a tester.

## How it showed

`r / [z, z]` was called bounded to 2e-15, although `z` had an estimate of 0.3. `[1, 2e-11j] ** 0.5` was off by 80 times its estimate. The zero in `[1e400, 0]` was equal to 1.

## Cause

numpy turned a list of results into plain numbers. A fractional power dropped a small imaginary part and did not count it. A comparison went by the difference, in which the 1 underflowed.

## Fix

A list that holds results is stacked with their errors and their weakest assurance. What a power drops is added to the error. A comparison scales each entry by itself.

## Test

`test_results_in_a_list_keep_their_errors` and the two that follow it in `tests/test_result.py`.

## Cost

A list is walked once more, and a comparison takes a few more passes. An array that the user makes with `np.array([z, z])` is still plain numbers.
