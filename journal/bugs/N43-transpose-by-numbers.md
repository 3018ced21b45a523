# N43. `rho.transpose(1, 0)` was undone in arithmetic if the labels were 0 and 1

Found by a developer, while fixing or checking other bugs.

## How it showed

With `output=(0, 1)`, `rho + rho.transpose(1, 0)` was `2 * rho`, although `rho.transpose(1, 0)` itself printed the transpose.

## Cause

The numbers were taken for labels, and arithmetic matched the axes by those. W20's fix covers only the spellings that cannot be labels.

## Fix

Nothing shows which of the two was meant. So the outcome of such a call is marked, and arithmetic that would have to move its axes raises a `ValueError` that names both ways to write it.

## Test

`test_labels_that_may_be_positions_do_not_move_axes_back` in `tests/test_translation.py`.

## Cost

Whoever meant labels has to leave the call out, which changes no value.
