# H5. Planning a symmetric network ignored its budget

Found by an independent test of the service. The environments of a U(1) norm of 8 × 250 sites, with a budget of 0.1 s, were refused after 95 s. Without the symmetry that took 19 s, and a short budget may overrun to 60 s.

## Cause

- The network was planned first for its symmetry, and then again as the last of its cheaper forms, with the same request.
- `lay_out_in_sectors` gave its deadline only to the sweeps. It built a whole program, with its backward sweep, for each number of blocks and each slicing, even if the cluster could not hold one tensor.
- The advice on how many nodes would fit did that twice more.

## Fix

A job remembers the searches that were refused. A slicing whose widest tensor the gang cannot hold builds nothing.
After 45 s of processor time, the layout takes the first program that fits, gives up after four, and slices no further. The advice has 4 s for each of its two layouts, and is left out if planning is already late.

The limit was first by the clock. An independent test then paused a planner for 47 s, and a job that fits in slices was refused for good.

## The dense search ignored the budget too

On busy cores the case still took 54 and 74 s. A profile put 90% of that in dense layouts that failed. Each of the four searches that precede a refusal proposed four orders of nearly the same widths.
Each layout took 2 s, to find that a node would need 20 to 30 times its memory.

Once the user's budget is spent, an order is now not laid out if an earlier miss, scaled by how much narrower this order is, still needs six times the memory. The advice also looks at the deadline between its two layouts.
For 88 lattices, circuits and products on tight clusters, with no budget at all, the predicted times and the refusals are as before.

Remembering only identical orders was not built, since the searches' orders differ in their details. Fewer searches would refuse jobs whose first sweep went wrong.

## Tests

`PrepareJob.ASymmetricNetworkThatIsRefusedIsSearchedOnce`, `LayOutInSectors.AfterTheDeadlineItSlicesNoFurtherButStillPlansWhatFits` and `MakePlan.AShortBudgetIsNotSpentAgainAndAgainOnOrdersThatAreFarTooWide`. Each fails without its part of the fix.

## Cost

The case above now takes 33 s on busy cores. The searches take 8 of them, and the advice on nodes the rest. Its refusal may no longer say how many nodes it needs with its symmetry.
A job whose layout in sectors takes over 45 s of processor time may get a slower plan, or be refused. A larger `planning_seconds` moves that deadline.
