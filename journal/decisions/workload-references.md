# References for workloads that numpy cannot afford

**The problem.** Every benchmark run checks every answer, for any seed. Checking `strip` with a plain sweep
is 14 TFlop, about half an hour of cotengra and numpy at the 8.4 GFlop/s that we measured beforehand, and
the night is 100 TFlop. A reference has to be cheap, share nothing with the engine, and still move by far
more than 1e-10 if one block of one step is wrong. [bench/README.md](../../bench/README.md) says what was built.

## Options (the losers were only reasoned about)

| for | option | verdict |
|---|---|---|
| lattices | Cut into narrow strips by bonds of rank one, hidden by gauges | Cheap, but every boundary is a product across the cuts. |
| | Sequential isometries | **Kept.** Entangled, works on any graph and any bonds, and errors do not grow along the sweep. |
| circuits | A circuit followed by its mirror image | Forces a palindromic order of couplers, which is another network. |
| | Matchgates | Not free fermions on a grid, without Jordan-Wigner strings. |
| | Clifford gates under Haar gauges | **Kept.** Any pattern, and an amplitude as small, and as much a cancellation, as a random circuit's. |
| fat | One Kronecker product for each operand | Every intermediate would be one too. |
| | A sum of two | **Kept.** 2^13 small chains. |

An isometry does not fit at the last corner of a lattice: two bonds come in, and only the physical index goes
out. Larger physical indices there would change the network, so the state uses a subspace of those bonds.

The bra is gauged by Fourier matrices, not Haar ones. A block's weight in the answer is a product of about ten
entries' squared magnitudes. With Haar gauges we estimate a few percent of blocks below 1e-10; with flat ones
all weigh the same.

## Wrong guesses

**The couplers.** We assumed Sycamore's order, ABCDCDAB. The costs that we had recorded beforehand did not come out, so we ran
cotengra (25 s of search and 25 s of annealing) on twelve patterns. Cost is log10 multiply-adds / width.

| pattern, staggered | `deep` | `compact` |
|---|---|---|
| recorded beforehand | 11.13 / 25 | 10.16 / 27 |
| ABCDCDAB, A and B parallel | 11.05 / 25 | 10.53 / 28 |
| ABCDCDAB, A and C parallel | 11.03 / 25 | 6.79 / 16 |
| ABCD, A and B parallel | 11.14 / 25 | 10.63 / 28 |
| **ABCD, A and C parallel** | **11.13 / 25** | **10.16 / 27** |

"A 7 × 7 circuit of 10 cycles" can thus mean work that differs 7,000-fold.

**Rounding in a generator averages out.** It does not, when the same rounding is repeated. The engine's answer
to `deep` was off by 4.6e-13, and all of that was the reference's: 2,875 tensors held the same rounded
1/sqrt(2). With the exact (1 + i)/2 in its place, and gauges undone by inverses in place of adjoints, the
error is 1.4e-14. QR's rounding is biased too: on a 6 × 334 lattice, four seeds were all off by -2.8e-13 to
-3.6e-13. One Newton step on each isometry leaves -4e-14 to -7e-14. That is still a bias, so `largest_error`
near 1e-13 on a lattice says little about the engine.

**cotengra's sliced orders are the best known.** Unsliced, Harrow's planner came within 10% of cotengra on six
circuits. In 65,536 slices it was up to four times cheaper (7 × 8, 10 cycles: 5.5 against 23 TFlop), which would
have flattered `slices`. So that workload uses circuits on which the two agree within 10%: 6 × 6 with 14 cycles
(14.3 TFlop by cotengra, 13.0 by Harrow), and 6 × 7 with 11 (1.61 and 1.46).

**One multiply makes a small `fat`.** It ran with 19 MiB a node and sent no bytes: since the operands are
built from small tensors, the planner sliced it 256 ways for 0.5% more flops, and a chain of two 2,304 ways for
3% more. From three multiplies on, the 2^25.1 tensors have to be distributed.

## Where the workloads differ from what we first set out

- `slices` is 14.3 TFlop for "about 10". The other shape on which the planners agreed, 7 × 7 with 11 cycles, was 6.2.
- `night --small` is 13.2 TFlop for "about a tenth". A lattice shorter than it is wide would be swept the other way.
- `fat --small` is a quarter of the work, for the reason above.
- A compact circuit cannot lose nine tenths of its work and keep its width.
