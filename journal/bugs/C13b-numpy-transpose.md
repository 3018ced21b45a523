# C13b. `np.transpose`, `np.moveaxis` and `np.sum(keepdims=True)` raised on a result

Found by the review of `6b9627d`, independently of the code.

## How it showed
Each raised, although the guide says that numpy's functions take a result.

## Cause
numpy calls the result's own `transpose` and `sum`, which did not take an array's arguments.

## Fix
`transpose` takes one sequence of positions, or None. `sum` takes `keepdims`, and gives plain numbers with numpy's other options.

## Test
`test_axes_that_are_moved_by_position_stay_moved`, in `tests/test_translation.py`.

## Cost
None.
