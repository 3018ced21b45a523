# N1438. Odd `correlations` on a large fermionic tree were refused

Found by an independent test of fermionic observables, on a binary tree of 127 sites.

## Cause

The thread of an odd pair follows the drawing, which went breadth first. It joined all sites of a level, and made the tree a lattice of width 41.

## Fix

A tree is drawn depth first, whatever operators are on it.

## Test

`test_a_tree_is_right_and_stays_narrow_however_large`.

## Cost

None. A graph that is nearly a tree is drawn as before.
