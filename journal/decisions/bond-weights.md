# Weights of bonds move into their ends

## The problem

Three jobs of the physical night took a third run, 7% of its flops, and one of them ended last. Their logs gave the reason: "its steps can greatly enlarge noise", which asks for [the loud run](../bugs/X5-check-shrinks-a-lost-sector.md).
A trace of every step showed the gentle count climbing steadily, with steps of 3 to 7 bits.

The first guess was that real states simply have such steps. They do not: with the root of each Schmidt value in each end, the count stays at 0.
But these states keep their Schmidt values as matrices of their own, and a plan merges each into whichever neighbour suits it. The other neighbour keeps huge entries in weak channels, which would enlarge white noise. The count saw the planner's gauge.

X5's remainder had the opposite cause. Its sector grew back through 24 diagonal matrices, each too gentle to count.

## The decision

Before a job is planned, the powers of two of each diagonal matrix, or of a vector on a hyper-index, move into the two tensors at the ends of its bond (`src/network/bond_weights.h`). Every term keeps its digits.
A state's weights then cancel the huge entries, and a row of gentle steps becomes two steep ones. A round of X5 must regain its 50 bits in any gauge, and in no more steps than before.

| job | runs: before, after | TFlop | processor seconds, one thread | the gentle count's peak; 64 asks for a loud run |
|---|---|---|---|---|
| `ground-d3-cylinder` | 3, 2 | 1.1, 0.7 | 72, 52 | over 64, 0 |
| `quench-d4-cylinder` | 3, 2 | 2.2, 1.5 | 70, 46 | over 64, 0.9 |
| `quench-d3` | 3, 2 | 6.1, 4.1 | not timed, 201 | over 64, 2.7 |

The times are single runs on a busy Xeon. The answers' errors did not change, and the time to prepare a job did not change measurably.

Lost sectors of 400 rounds in a job of 10^9 flops, as wrong answers that passed among three seeds:

| the sector grows back through | before | with every weight halved | now |
|---|---|---|---|
| 12 diagonal matrices | 0 | 0 | 0 |
| 24 | 3 | 0 | 0 |
| 48 | 3 | 3: too many weights for the first limit | 0 |
| 60, each of under one bit | 3 | 3 | 3 |
| 24 that are not diagonal | 2 | 2 | 2 |
| 8 diagonal ones, each followed by two permutations | 0 | **2** | 0 |
| 5, each followed by four | 0 | **2** | 0 |
| 6 or 8, each followed by four | 3 | 3 | 3 |

The 22 small lattices of the physical night kept their flops and their number of runs, so none lost its mirror or its real form. On 32 nodes, the two cylinders also took two runs. The whole night was not timed.

| trials, without a cluster | errors above the tolerance that were missed | false alarms |
|---|---|---|
| 16 of each of 101 families | 0 of 336 | 4 of 910; those four families have as many without the change |
| 216 hard ones, of gauges, underflows and shrunk sectors | 0 of 122 | 2 of 61, as without the change |

## Options

| option | why not |
|---|---|
| Each end gets half of the weights, with no look at its entries | It served every state of the night. But if one end is an isometry divided by the weights, half of them leave a steep gauge, and a chain of 40 such sites still took three runs. |
| Balance the ends, but halve a lone weight like any other | Built first: the middle column above. One steep step became two gentle ones, so the check saw less. Now a lone weight stays whole, unless both ends cancel it, and so does [a steep one beside gentler ones](../bugs/Z30-a-second-weight-halved-a-steep-one.md). |
| Two or more sweeps of balancing | The counts' peaks went from 0.9 and 1.1 to 0.8 and 0.4. Each sweep reads all leaves again. |
| Balance every bond, also without weights | Reasoned only. Repeated along a chain, it spreads one steep step over many gentle ones. It would also rewrite the leaves of nearly every job. |
| Allow each step 3 bits in place of 1.5 | Reasoned only. Sectors that grow back in 13 to 20 steps would pass. |
| Round weights to any power of two | An odd power must favour one end. In a symmetric lattice only the order of the tensors could decide which, and a bra might then differ from its ket. |

## What is left

- A network that imitates a state, with large idle entries at both ends of each weight, still gets its weights halved. That hides no more than [further gentle steps](limit-of-a-second-run.md) do.
- Weights that the user has already multiplied into one end or the other, at random, stay there. One such state of 4 × 40 sites took a third run, because its running estimate was 3e-8. With all weights on the same side, it took two.
- Environments, samples, sweeps and eigenvalues keep their leaves as given.

## The disguised night

Seven of its jobs took three runs, and one five. Run alone, the eight `compact` circuits do just that, and no loud run is involved. Their gates are [split with rounding](checked-splits.md), so each check is a pair of runs.
The first pairs were 1e-13 to 8e-13 off, and a pair passes up to 7.8e-13, so `compact-02` needed a second. All eight together take 0.63 TFlop, under 1% of the night. Whole tensors would take two runs, but over 20 times the flops. Nothing was changed.
