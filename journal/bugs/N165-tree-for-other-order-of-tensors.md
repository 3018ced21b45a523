# N165. A tree for the same labels on tensors in another order transposed the result

Found by a developer, while fixing or checking other bugs.

## How it showed

A tree was made for `ix,xj->ij`, and was given with the inputs `jx,xi` and no `output`. The result had the axes j, i.

## Cause

[W19](../README.md#bugs)'s fix matches labels by position, and doubted that only if each tensor had the very labels of the tree's tensor in its place.

## Fix

It is in doubt whenever the tree's open labels are ours, wherever they lie, unless its labels are a, b, c... in order, as cotengra renames them. The call is then refused, with the advice to give `output=`.

## Test

`test_a_tree_with_our_labels_on_other_tensors_does_not_transpose_the_result` in `tests/test_translation.py`.

## Cost

Such calls need `output=`. If cotengra has renamed the tree's labels and the tensors are then swapped by a symmetry of the network, nothing shows it; the result's `labels` say what its axes are.
