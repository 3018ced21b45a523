# Three multiplications in the passes, without the loss

## The problem

With four multiplications and interleaved rows, passes over complex doubles had become 12 to 17% slower ([one-kernel.md](one-kernel.md)), and multiplying
was 40% of the night's CPU. It runs near zgemm's limit, so only less arithmetic could gain much. But three multiplications had lost up to 55 times more on a
quench ([complex-products.md](complex-products.md)).

## The rows can stay interleaved

We expected to need real and imaginary parts apart in the tile. We do not. The product is d(a - b) in both parts, plus (a, b) times (c - d, c + d), place by place. The
second is one multiply-add of an interleaved row by a broadcast pair. The first fills half as many vectors, and one shuffle for each sum spreads it, as many as four
multiplications need. So no format changed, and each step chooses for itself. With AVX2 a block takes 18 multiply-adds and 12 loads for each term, where four take 24 and 14.

The differences a - b are found once for a few groups, and then serve all the columns. So the loops were exchanged, for every type: the rows now stay in the L1 cache while the columns go by.

## Keeping the digits

`src/tensor/simd/three.h` has the rule. Each of its three parts has a test.

- **Only well-mixed operands take three.** The rule of the large product asks of each column that its smaller parts exceed its largest number. By a rough estimate half of
  all random 8 × 8 matrices have a column that fails, so here that is asked of the average column. In `strip --small` all the multiplying takes three, and in `deep --small` four fifths.
- **The operand is rounded so that c - d and c + d are exact.** Rounded separately, they mix the tensor with its conjugate, however well mixed the gate is. In a circuit with
  symmetric gates that reverses time, and the echo need not be small where the amplitude is. Now the step is exactly linear over the complex numbers, for an operand that is off in its last place.
- **That rounding is random.** Rounded to the nearest, 20,000 applications of one 8 × 8 gate were off by 2.3e-13; the test now holds them to 7e-14. The run that measures the error would not have
  shared that drift, since it multiplies each leaf by a random factor. The seed comes from the step's modes, so a plan gives the same digits every time.

In the 3,432 trials of `bench.accuracy`, all 692 errors above 1e-10 raised an alarm, and 11 of 1,953 below 1e-12 did. The median ratio to numpy's error was 1.00, and 1.57 in the worst family.
Those networks are small, and we did not count how many of their steps took three.
So we also tried 16 qubits, before and after. The three 4 × 4 quenches of complex-products.md kept their errors to two digits. Twelve kicked Ising circuits of 40 steps, whose large
angles give well-mixed operands that repeat, had a median error of 1.5e-14 both times.

## Speed

Runs were sampled by cost from `night --small`, and real ones from `night --small --plain`. One block of each was replayed from cold memory with random operands, the variants
alternating in one process. The figures are speed-ups over `5bdcf5e`: on Zen 3 for 32 replays at once, as the median and range of three runs, and on one core of a busy Xeon with AVX-512.

| | Zen 3 | the same, always with four | Xeon | always with four |
|---|---|---|---|---|
| complex128 | **1.13** (1.10 to 1.15) | 1.07 | **1.09** | 1.03 |
| complex64 | **1.11** (1.09 to 1.12) | 1.09 | **1.07** | 1.01 |
| float64 | 1.04 (1.02 to 1.05) | | 1.02 | |
| float32 | 1.03 (1.00 to 1.04) | | 1.01 | |

So a quarter fewer multiplications gave only 3 to 6%. Most sums have 8 or 16 terms, and around them are the stores, the differences and the copying. No whole job was timed for this entry.

These were throwaways, on the Xeon. On Zen 3 a shorter comparison of them drowned in its noise of 8%.

| variant, in complex128 | speed-up |
|---|---|
| Three multiplications, in loops of any length | 1.00 to 1.03; and 0.95 for real numbers |
| **Loops of their own for 4, 8 and 16 terms**, unrolled by four or wholly | 1.09 to 1.10 |
| And for 9, 18 and 32 terms | 1.10 |
| Three for sums of 4 terms too | 1.09 |
| Chunks of 250 rows, and of 1,100 | 1.09 and 1.05 |
| Loops of any length, requesting lines for each few groups and not for each block | 0.97 |

The cost model's constants were left as they were. It cannot know whether an operand will be well mixed, and the gain is within its spread.
