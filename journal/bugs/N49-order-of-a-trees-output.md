# N49. A tree's order of the open indices was dropped, which transposed the result

Found by a developer, while fixing or checking other bugs.

## How it showed

A tree was made with `output_inds="ji"`, and then quimb moved two summed axes of one tensor. `contract(network, optimize=tree)` gave the axes as i, j. `harrow.jax.contract` did so even if nothing had moved.

## Cause

W19's fix fell back on the outer indices in their usual order whenever the tree left the same set open. `harrow.jax` never asked the tree.

## Fix

The fallback is taken only if the tree asked for the usual order too. Otherwise the call is refused, with the advice to give `output=`. For a quimb network, `harrow.jax` follows the same rule.

If two open indices of one tensor change places after the tree was made, nothing shows it, since quimb renames the tree's labels. The axes then follow their tensor's new order, and the result's `labels` say so.

## Test

`test_the_order_of_a_trees_open_indices_is_never_dropped` in `tests/test_translation.py`.

## Cost

Such calls need `output=`.

Checked independently of the code: 150 random networks with trees for other orders of axes and of tensors. That led to [N165](N165-tree-for-other-order-of-tensors.md).
