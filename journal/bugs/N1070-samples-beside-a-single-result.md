# N1070. Samples lost their exponents in arithmetic with a single result

Found when arithmetic was checked independently of the code, against long doubles. It is another instance of N1002.

With `z` from `contract_many`, and samples over 308 decades apart, `(z / z[0])[0]` was **0 for 1,** with no alarm. A list of results did the same.

## Cause

A sequence of results was brought to one exponent. N1002 prevented that only if the *other* operand had problems.

## Fix

The results in a sequence now count as problems themselves. The test is in `tests/test_problems.py`.

Left as it is: comparing problems that are that far apart with a number, as in `z > 1`, raises `Inexact`. Index them first.
