# Checking a split that rounds

## The problem

A shallow circuit is up to a hundred times cheaper with [its gates split](splitting.md). In a rotated basis a gate G has low rank only up to rounding: G = L R + E, where
each entry of E is a few roundings of its terms. An ordinary check moves L and R, and can miss E altogether. If a network cancels on both sides of one gate, the moves
show only in their product, at 1e-32, while E shows at 1e-16. So a checked job was left whole, and the eight compact circuits of `night` did about 19 TFlop in doubles
and 19 in singles, where the unchecked ones did 0.3. That was the reason why [the check doubled that night](../measurements/checked-night.md).

## The options

| | the eight circuits, in TFlop of doubles | |
|---|---|---|
| Whole tensors, as before | 28 | |
| The split network gives the answer, and one run of the whole one in single precision checks it | 10 | Calculated. It needs a wide gang for every job. |
| The first order in E, from the gates' environments | about 2 | Reasoned. It is blind to a term that two gates cancel together, and environments need eight times the memory to plan. |
| **Pairs of runs of the split network, with shifted halves** | **1.0 to 1.2** | Measured, with two seeds. |

## Shifted halves

Draw two matrices A and B at random, each about 1e-8 of L and of R, such that the mean of A is zero, that of B is zero, and that of A B is E. Then the mean of (L + A)(R + B) is G.
A network is linear in each gate, and each gate has its own draws. So the mean of the shifted network's value is **exactly the value of the whole network**, to all orders in E, and whatever cancels.

One such run has noise of 1e-8, from the terms A R and L B. A second run with -A and -B has the same terms with the other sign, so the pair's mean lacks them. What is left is
the whole network's value, plus ordinary roundings, plus products of two independent shifts. That is just what [the sequential test](checked-by-default.md#why-the-test-is-sequential) asks of a check:
the exact value plus noise that has no mean and a smooth distribution. The test does not need to know how large the noise is, so its margins stay as they were. A pair counts as one sample.

- **The shifts are relative to each entry,** so zeros stay zeros, and a diagonal gauge of 1e12 changes nothing. E is shared among an entry's terms by their moduli.
- **E is the real residual,** summed in exact integers, and no imitation of it. So equal gates, whose residuals add up in step, need no further factor.
- **The weights are continuous,** between 1/2 and 2 in size. With signs alone, a single gate's noise has only a few values, and one of them could equal the error.
- **The shifted leaves are made at acceptance,** as eight more copies of each half in the leaf file. The executor only adds an offset.

**The price is noise.** N gates give about N² products of two shifts, so the noise grows as N where ordinary roundings grow as its square root. On the night's circuits the errors are
4e-15 to 2e-14, and a pair's distance is about 7e-14. With the first margin of 1,024 that is just at the tolerance: 16 of 24 jobs passed with three runs, and the others with five.

## Falling back

Noise can also raise a doubt that whole tensors would not: let one gate's left half cancel, and another's right half, under a weight of 1e11. So every such job has a second plan, with
exact splits only, and begins again with it if the first ends in doubt. Only that one can raise `Inexact`.

- **Both plans are made at acceptance.** Planning when the doubt arises would need a node with memory to spare, and could be refused after the job was accepted. The second is searched for only
  as long as the first deserves, since it seldom runs. Its predicted work also decides whether to split at all.
- **The change is one transaction,** the coordinator's last. It replaces the job's shape and the plan's hash, which fences all that belongs to the first plan. The same node then claims the job afresh, so
  the coordinator and the allocator never see two shapes. Steps, slices and ranges are numbered on from the first attempt, so progress does not go back. `fraction_done` [keeps its last tenth](../bugs/N803-all-done-while-running.md) for the second plan.
- A client that submitted again would have been simpler, but the job would not survive its client, and `curl` would not do it.

If whole tensors fit no cluster, the job is accepted with one plan, where it used to be refused.

## The trials

`bench/workloads/low_rank.py` has six families in which E decides the error, each beside a lattice that makes splitting pay. Here each job stopped after its first pair, and lost 3 to 9 digits.
Half were real, which is the worst case. For comparison, the same runs were made with no shifts, which is an ordinary check in doubles.

| family | estimates below the error | estimate / error, least and median | below the error with no shifts |
|---|---|---|---|
| cancelling on both sides of a gate | 0 of 200 | 15, 1,500 | 12 of 40 |
| cancelling, and picked out later | 0 of 200 | 18, 1,500 | 0 of 24 |
| picked out of three gates | 0 of 200 | 2.1, 4,000 | 8 of 24 |
| doubtful only if split | 0 of 200 | 2,300, 1e8 | loses nothing |
| equal gates and a small overlap | 0 of 200 | 33, 8,000 | 0 of 40 |
| weak quench | 0 of 200 | 3.1, 1,300 | 0 of 40 |

A varied trial of the soak now has both kinds of job. Six episodes that aimed at them, with 11 faults and 116 jobs, broke no promise.

## A miss, and wider shifts

`python -m bench.accuracy --hard --no-cluster --seed 13 --trials 18 --only 8 --families "split: cancelling on both"` passed an error of 2.2e-10 with an estimate of 6.5e-11.
Its pair lay 6e-14 from the answer. With other draws of the shifts it lay at about 2e-10, but once in eleven at 9e-13.

**The noise was not smooth.** Where a network cancels on both sides of a gate, the pair's distance from the answer is just the product a b of the two shifts, as the network sees them.
Both are sums over the same weights, such as w₁ + w₂ and 1/w₁ + 1/w₂, so they vanish together. And if several gates cause the error together, their products multiply, and such a product tends to zero.
A model of that, with 400,000 draws and two rows of equal residuals, gave these chances that the first pair hides the error:

| gates | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| real, margin 1,024 | 3.1% | 10% | 19% | 45% |
| complex, margin 128 | 0.5% | 1.9% | 3.8% | 11% |
| real, with independent noise of the same size in B | 0.14% | 1.4% | 4.5% | 20% |
| complex, likewise | 0.01% | 0.12% | 0.4% | 1.5% |

| remedy | outcome |
|---|---|
| Always two pairs, or wider margins | In the model two real pairs need a margin of 4e6 for three gates. |
| Take half the difference of the pair's runs as a second witness | Reasoned. It is zero where both sides cancel wholly. |
| **Independent noise in B, 24 times as wide in real numbers and 3 times in complex ones** | Chosen. Each further gate then enlarges the product. `APairSeldomHidesWhatGatesDropTogether` finds under 1 in 2,000 for one to five gates. |

The first three families, shuffled and stopped after one pair, then had estimates of at least 158 times their error in 619 real trials, and 317 times in 245 complex ones.
The price is that much more noise in every split circuit. The estimate of `compact` went from 7e-12 to 1.5e-11, and 16 of the night's circuits had 1e-11 to 1e-10, all after three runs.
A real circuit of that size should take seven, and one with four times as many gates will probably fall back to whole tensors.

## Wrong guesses

- We had written that "no further run can see what a rounded split has dropped". That holds only for runs whose two halves are moved independently.
- The first trials passed at once, and tested nothing. Their lattice split exactly, so the second plan was as cheap as the first, and was taken.

## What is left

The forecast sees no values, so it predicts whole tensors. A norm whose gates round is either split or made real, whichever is less work, and never both. A gate whose halves meet
in the tree's first steps need not have been split, and leaving it whole would lower the noise.

## What a user's job takes

The gates that split only approximately are those in a rotated basis, or with 6e-17 in place of cos(π/2). Such a job takes three runs, or in real numbers often five or seven, and at most nine.
The noise is 20 to 200 times that of an ordinary check.
