# The rounding of repeated gates

## The problem

n copies of a rounded gate are off by n roundings, and a check sees the root of n ([9-K5](../bugs/9-K5-copies-of-a-gate-shared-its-rounding.md)).

## The options

Only the last two were built. The figures of the others are estimates.

| option | why, or why not |
|---|---|
| The check moves equal entries alike | Every lattice of equal tensors would pay, though its entries are exact. 4,000 copies give 4e-13, which times 1,024 needs a third run. |
| The same, for tensors that the client marks | It needs a new field and nodes of format 10. A circuit with 1,000 Hadamard gates would be near a third run, and the long echo would raise where it could be right. |
| One doubt whose index all copies share | That index is on every gate, and spoils the order. |
| Carry each copy's error over to the next | The errors then follow a pattern, which a periodic circuit can pick out. |
| Round each copy at random, from long doubles | Chosen wherever Harrow has the formula. It removes the error, and the engine does not change. |
| A doubt on each copy, times the root of n | Chosen for the rest. By Cauchy and Schwarz it covers any correlation. But it doubles the gate, so it must be rare. |

So that the last is rare, Harrow now has its own formulas for all of qiskit's standard gates with angles. In a gate without angles, the root of 1/2 is recognised.

## Details

- The first 16 tensors go to the nearest doubles, so that a small circuit has the numbers that a user expects. 16 roundings in full are about what the least margin of 2.7 allows.
- Equal sizes within one copy get one draw. Otherwise `rxx` would lose its rank, and with it its exact split.
- The error of a long double is shared too. It equals the check's noise only at about 2^22 copies, and a sweep has at most 10^6 tensors.
- An angle is the double that the text gives. The rounding of `pi/3` counts as the user's.

The first version rounded one tensor at a time, and an amplitude of 2,460 gates took 0.54 s in place of 0.35 s. Tensors of one shape are now rounded together.
With 8 seeds each, an amplitude and an echo of kicked chains took as many runs as before, and their estimates were within 20%.
