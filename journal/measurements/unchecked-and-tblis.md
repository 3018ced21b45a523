# Unchecked jobs, beside e27441a8 and beside TBLIS

On 32 virtual cores of a Zen 3 with AVX2, at "List a chunk's lines eight at a time". The systems alternated. Every answer was right, and every run is listed.

## Against e27441a8: the target of 1.5 was missed

`bench/run NAME --verify no`, in seconds.

| | e27441a8 | now | ratio | of which planning |
|---|---|---|---|---|
| `strip` | 35.8 | 27.1 | **1.32** | 0.8 |
| `strip-3` | 38.6 | 27.8 | **1.39** | 0.4 |
| `deep` | 4.22, 4.02 | 3.30, 3.34, 3.45 | **1.23** | 0.7 |

The 1.64, 1.49 and 1.29 of [parts-apart.md](../decisions/parts-apart.md) came from four busy cores, where the quieter ledger counts for more.

Of `strip`'s 27.1 s, the multiply-adds alone would take 8.5, at the 53 GFlop/s a thread that [the processor allows](../decisions/kernels-at-the-ports.md). At the replay's rate its passes take 15.
Planning and the rest before the gang take 1.1. That leaves 11 s for exchanges, checkpoints and waiting, which were not profiled in this run. The target needs 3.2 s less, and that is where to look.
In `strip --small` on four loaded cores of an Ice Lake, the computing threads spent 57% in generated code, 23% in other code of their own, and 19% in the system, half of that copying pieces between processes.

## Against cotengra with TBLIS: twice as fast, except in real numbers

`bench/run peers NAME --library tblis --merge M`, in the environment that `bench/peers/compare.py` sets. TBLIS ran once for each M, and its best run counts.
Harrow's time includes planning; the peer is given its order.

| | TBLIS, by M | Harrow, unchecked | ratio | Harrow, checked | ratio |
|---|---|---|---|---|---|
| `strip --small` | 8: 12.71, 12: **7.57**, 16: 11.03 | 3.09, 3.14, 3.19 | **2.4** | 4.44 | 1.7 |
| `deep` | 10: 7.33, 12: **7.31**, 14: 7.98 | 3.30, 3.34, 3.45 | **2.2** | 4.82 | 1.5 |
| `strip --small --real` | 12: **2.57** | 1.89 | **1.4** | not timed | |

The real lattice ran for only 1.01 s, and was planned for 0.63. The ratios [on a Zen 5](peers.md) were not measured again.
