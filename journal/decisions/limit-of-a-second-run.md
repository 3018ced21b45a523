# What no second run can see

## The question

A sector that cancels to its last bits and grows back, again and again, can be lost by the answer and shrunk away by its check ([X5](../bugs/X5-check-shrinks-a-lost-sector.md)). Can any check that costs one run, and raises no new alarms, rule that out?

**No, if it is a randomised run in doubles.** So [the manual](../../docs/accuracy.md#the-one-assumption) states the assumption. What follows is an argument with a construction, and not a formal proof.

## The checks in question

Such a check follows the same steps with noise in its numbers. Its verdict rests on the results and on norms of the steps. It has three properties:

1. **Its noise has no bias,** or a sound network of thousands of steps would drift beyond the tolerance.
2. **Its noise is within a few bits of a rounding,** with a finite variance. Sound networks of 4,000 tensors already differ by 1e-14, and must pass 1e-10 with a margin of 1,024.
3. **Its noise is in proportion to the tensor at hand,** entry by entry or as a whole. A run cannot know how much later steps will enlarge a tensor, since that takes a backward sweep.

## The construction

Take any sound network, and add a slice that holds only a sector x, which the answer loses in its first step. In each of n rounds, x becomes ((x + x / L) - x) × L.
That is the identity. But in a check it multiplies x by 1 + s ξ, where ξ is a fresh draw of noise with variance 1, and s is about L × 2^-53. Choose L so that s is about 0.3.

By (1) and (2), the logarithm of the check's x is a random walk. For real numbers it drifts by -s^2 / 2 a round, so x tends to zero. For complex ones it does not drift, but it wanders, and in the limit lies below any level half of the time.
By (3), all noise in that slice shrinks along with x, so nothing brings x back. The slice then adds nothing in either run, and the two agree.

Now spread each round's cancellation and its factor L over m steps that are not diagonal. Each step changes any norm by at most L^(1/m), which tends to 1. So no limit on single steps can tell this network from a sound one.
A limit on their sum cannot either: 200 rounds gain 10,000 bits, and a sound lattice with a few thousand steps and a careless gauge gains as many.

A fixed number of further runs, each at its own level of noise, falls to the same rounds with one L for each level, the largest first. Rounds for a louder run are harmless to a quieter one.
Drawing the level at random only lowers the odds. `shrunk_when_loud` in `bench/accuracy/mixing.py` does that to the loud run, and 5 of 400 passed.

`tests/test_shrunk_sectors.py` keeps a network with 400 rounds of 24 steps as a strict expected failure.

## What was tried

A simulation gave the share of 2,000 checks in which 1,000 rounds shrank x by more than the margin of 1,024. Each row has the worst of seven values of s, from 0.01 to 1.

| noise | s | shrunk | |
|---|---|---|---|
| real, normal | 0.3 | 100% | today's check of a real network |
| complex, normal | 0.5 | 24% | |
| real, Cauchy | 0.1 | 25% | Its tail also breaks (2). |
| a quaternion | any | 0 | A random walk in three or more dimensions seldom comes near a given point. |

So a check in quaternions should have no such hole. It would take four real runs or two complex ones, and new kernels, and was not built. The other way out is a proof, as for [circuits](proof-for-circuits.md) and [norms](proof-for-norms.md).

These were reasoned about:

| design | why not |
|---|---|
| A second run that is loud itself | At 2^12 times the noise it is 4e-11 off, so it could not show that the answer is within 1e-10. |
| Loud noise in only a few steps | A few large factors do not outweigh a drift that grows with the number of rounds. |
| A floor of noise under every entry, relative to the tensor's norm | It revives a sector beside larger ones, but not one that has a slice or a block to itself. Added only every k bits of growth, it also misses errors below about 2^(k - 40). Added in every pass, it costs a sweep over memory each time. |
| That floor, and a comparison of both runs' norms on the way | Blocks that a symmetry forbids hold only noise, so their norms always differ. They would need the third run. |
| Counting each column's cancellation, and not the growth | Other rows of the same column can hide it, and a qubit that returns to 0 would set it off. |

One change was built. [Moving the weights of bonds](bond-weights.md) shows growth through diagonal matrices, which is how the first such network was made. A permutation of every second bond evades it.

## One more attempt, in format 10

**A loud run for every network of 1,000 tensors or more,** however large. `verify=True` does just that, so it was measured in that way, on one core:

| | as now | with the loud run |
|---|---|---|
| the network of the expected failure: wrong with no alarm, of 6 seeds | 2 | 0 |
| a sound norm of 7 × 280 sites | 2 runs, 23 GFlop, 0.46 s | 3 runs, 35 GFlop, 0.73 s |

It was not adopted. Every deep job would take half as long again, and rounds that are tuned to the loud run would still pass. The new [gauge](a-gauge-for-every-kind.md) does not help: it changes the grid of the noise, and not its share of the sector.

**For real checks without bias, the drift can be proved.** Let each round multiply the check's sector by an independent factor f of one distribution, with mean 1, that is not constant and not negative.
The root is strictly concave, so q = E[√f] is below 1. After n rounds the product X has E[√X] = q^n, and by Markov's inequality X exceeds ε with a chance of at most q^n / √ε.
For noise of s = 0.3, q is about 0.989, so after 1,000 rounds X exceeds 1e-6 at most about once in 60 times. No choice of the distribution avoids this, and any fixed number of such checks only needs more rounds.
That leaves checks with a bias, with factors that change sign or have several components, and proofs. So it is no proof that no cure exists, and X5 stays open.
