# W19. A tree made for another order of axes chose which indices were open

Found by the review of `6b9627d`, independently of the code.

## How it showed
After `permute_arrays`, an MPS contracted with its earlier tree had bonds open and sites summed, in an array of the expected shape.

## Cause
cotengra renames labels, so the tree's output was mapped to ours by position, and only the tensors' ranks were compared.

## Fix
The tree supplies the output only if the positions give a one-to-one renaming, which the labels' own names do not contradict. Otherwise a quimb
network keeps its outer indices open, if the tree did too, and anything else is refused with the advice to give `output=`. A tree's order and
slices cannot change a value, so they are taken as before.

## Test
The three tests of trees in `tests/test_translation.py`.

## Cost
A few calls that were right by luck must now name `output=`.

Checked independently of the code: trees with other orders of the output were tried, which found N49.
