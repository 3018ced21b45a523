# W20. `.T` of a result was undone in arithmetic

Found by the review of `6b9627d`, independently of the code.

## How it showed
`(rho + rho.T.conj()) / 2` lost its imaginary part, but not if the same job's result was fetched by its id.

## Cause
`.T` reversed the labels with the axes, and arithmetic turned the axes back to match the labels.

## Fix
Labels of axes that were moved by position are marked, and the mark follows them through indexing, sums and arithmetic. With a marked operand,
axes meet by position, and the outcome has no labels if they differed. `transpose` with labels is matched by labels, as documented.

## Test
`test_axes_that_are_moved_by_position_stay_moved`, in `tests/test_translation.py`, with and without labels.

## Cost
`rho + rho.T` is now numpy's, where it was `2 * rho`.

Checked independently of the code: over 50 formulas with three kinds of labels, against numpy. That found N43.

Checked independently of the code: 6,000 random chains of transposes, indexing, sums and arithmetic gave numpy's numbers, or a `ValueError` for labels that do not match.
