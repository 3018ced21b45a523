# N1433. `round(result)` ignored the error

The client's proof was wrong for proved norms. The engine makes it now: see [9-K2](9-K2-bounded-had-three-meanings.md).

Found by reading the code. 2^60 - (2^30 + 1)(2^30 - 1), as a difference of two results, was rounded to the integer 0.

## Cause

`round` and `int` asked only whether the value was below 2^53.

## Fix

They also need an error below one half, by the rule that `einsum` has for integers.

## Test

`test_nor_does_one_whose_error_is_over_half_a_unit`.

## The fix's own bug

An independent test found that the independent sets of a 9 × 9 grid, 7.7e14, now raised, though the count was exact and the last release gave it. Its bound is above half a unit from about 1e13 on.

The client now proves such a count exact (`counts.py`), and its `error_estimate` is then 0. All entries must be whole and not negative, and the result `bounded`, without an underflow, and below 2^53.
A result does not say whether tensors were split, so no tensor may have a split that makes fractions of the terms. The tests are in `tests/test_counts.py`.

Three designs were not taken:

- Trusting every `bounded` result would give wrong counts for weights that are square roots.
- Two further jobs, as `einsum` makes, would triple the cost for those who want only a float.
- A proof in the engine needs a field in the plan, which nodes of format 7 do not know.

## Cost

`submit` reads a network of whole numbers once more. From about 1e13 on, `round` still raises for a count that has signs, is `measured`, was calculated from results, or was picked up with `client.job`.
`round(float(result))` gives it as before, and `einsum` of integers proves it.
