# E1. A complex norm with a parity crashed the node that planned it

Fixed. Found by an independent test of checkpoints at `37f04efe`.

## How it showed

A plain complex PEPS norm that conserves parity, predicted to take over 5 s, ended its planner with SIGSEGV or a failed check, in 10 of 22 shapes.

## Cause

If the given network and its real form are close rivals, both are laid out. `Chooser` made one set of options from the given network, and used it for every form. That set names tensors and indices: the symmetry's charges, and the axes of the environments. A form has other ones, so the planner read out of bounds.

The rough plans of a form with environments, and of a proved norm, had the given network's options too. They only looked whether there were any environments, and did no harm.

## Fix

Each network gets options of its own. `make_plan` and `rough_plan` assert that a symmetry and environments belong to their network, tensor by tensor.

The rivals are now both laid out without a symmetry. That of a real form is not known until its leaves are made, and the form keeps the parity, so this compares like with like, as the rough plans already did.

## Looking for more

`tests/large_networks.py` draws jobs of production's size: norms with ten kinds of charge, circuits, partition functions, and sweeps and searches with bonds of up to 1,300; each with one of seven sets of options, on one of five clusters of up to 512 nodes of 256 GiB. `harrow plan` now checks its plan as a cluster does.

| build | jobs | crashes or invalid plans |
|---|---|---|
| `37f04efe` | 95 | 1 crash |
| with both fixes | 1,336 | 0 |
| the same, under the address and undefined-behaviour sanitizers | 226 | 0 |

## Tests

`tests/test_planning_at_full_size.py`, which `make sanitize` runs too.

## Cost

The assertion reads each tensor's axes once for each search.
