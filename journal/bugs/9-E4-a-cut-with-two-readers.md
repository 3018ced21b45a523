# E4. A sweep with large bonds had an invalid plan

Fixed. Found by an independent test of sweeps at `37f04efe`.

## How it showed

`powers` of a matrix product state with bonds of 520 or more often failed with "a multiply's blocks are not matrices".

## Cause

The first guess was `expand_from`, which begins a reading at a cut that exists already. It was wrong: the program is valid when it is built.

`order_pieces` then reorders the modes of each value that passes from one phase to another, so that tiles are copied faster. It assumed that a value has one reader. A sweep's cut has two, and from about 520 the next row takes it as a matrix of a multiply, whose order is fixed.

## Fix

A value keeps its order if anything but a phase or an observation reads it.

## Tests

`test_a_cut_of_a_sweep_may_be_read_by_a_phase_and_a_multiply`, and [the seeded jobs of production's size](9-E1-options-of-another-network.md#looking-for-more).

## Cost

None: only plans that were invalid change.
