# The distributed multiply

A fat step is SUMMA over blocks (docs/engine.md). How its panels are sized is in layouts.md. This file
is about its bytes, against COSMA's schedule, and about where its time goes.

## What COSMA would send

`fat` is 12 multiplies of 6000³ on 64 nodes of 64 MiB. On a grid of a × b × c over rows, columns and
the inner extent, a node receives n²/(ac) · (1 − 1/b) + n²/(bc) · (1 − 1/a) + n²/(ab) · (1 − 1/c)
elements. These figures are calculated, with no room for buffers and no changes of layout:

| grid | operands and result on a node | all 12 multiplies |
|---|---|---|
| 4 × 4 × 4, COSMA's choice if the whole cap held matrices | 51.5 MiB | 57.9 GiB |
| **4 × 8 × 2**, its choice in our pool of about 42 MiB | 34.3 MiB | **70.8 GiB** |
| 8 × 8 × 1 | 25.7 MiB | 90.1 GiB |

The aim was 1.25 times COSMA's, so at most 88.5 GiB. **We send 77 GiB, which is 1.09 times.** That is
4 × 8 × 2, and 6 GiB for changes of layout. Every operand is sent, as COSMA assumes. The baseline sent 115 GiB,
and the first attempt 103.

## Owning what one needs

The baseline sent each operand block 8 times on 8 × 8, where SUMMA needs 7. An operand's blocks were
numbered by its own grid modes and then the summed ones, so that a round's blocks had many owners. But
a member's own blocks then had nothing to do with its patch of the result.

Now a summed mode stands in for each grid mode that the operand lacks, which is the textbook
distribution. A round's panel thus has one owner, so members start at the terms that Cannon's algorithm
gives them, and no owner serves its whole row at once. (That hot spot was only reasoned about.)

| predicted, GiB | gang | before | after |
|---|---|---|---|
| `fat` | 64 | 115 | 103 |
| the night's `fat-00` | 32 | 16.9 | 14.8 |
| `fat-01` | 32 | 18.5 | 16.1 (16.06 when run) |
| `fat-02`, where the modes' sizes do not match | 32 | 20.9 | 21.0 |

On a quiet machine `fat` then sent 102.7 GiB, against 113.7, and reached 59.4% of the limit in one run.
Its time fell by only 1% (exchanges.md).

**At first this made `fat` worse: 166 GiB.** The cost model now counts the blocks that a member owns,
and that tipped a near tie. Programs were scored on their smallest gang and its neighbour, where no
grid fits: the good one sends 153 GiB on 60 nodes and 103 on 64, and lost to one with thin panels that
needs only 52. For a program with a multiply, the time on its best gang now counts for half.

## Splitting the inner extent, which at first did not fit

Only 4 × 8 × 2 can reach the aim. We let the search spend all memory on copies of the result, not a
quarter. It built these, and rightly kept none (predicted, for a gang of 32):

| result blocks | product | fewest nodes of 64 MiB | GiB |
|---|---|---|---|
| 768, not split | 125 × 125 × 375 | 60 | 88 |
| 256, split in two | 375 × 375 × 750 | 256 | 74 |
| 512, split in two | 375 × 125 × 375 | 103 | 74 |
| 1,536, split in two | 125 × 125 × 375 | 91 | 101 |
| the same with thinner panels | 125 × 125 × 375 | 70 | 168 |

Two rounds of panels, bounded for any gang size, do not fit beside a second copy of the result.

## Making it fit

Freeing operand blocks as they are consumed would not help: the result is whole from the first round
(reasoned, not built). Keeping an operand stationary on 8 × 1 × 8 saves the change of layout but not the
90 GiB (calculated). So the room had to come from the buffers:

| on a node, MiB | before | after |
|---|---|---|
| operand blocks being received | 10, two whole rounds | 4: the smaller panel is held, and the other streams past it (fbc528e) |
| packing | 2.5, OpenBLAS's | 0.6 |
| operands and result | 25.8 | 34.3 |
| fewest nodes | 60 | 62 (46 without the split) |

The bound allows for a patch that straddles two cells of the grid. A gang that matches the grid uses that
slack to ask further ahead, since a member takes whatever its pool has free.

The search still missed the split, for two reasons that we had not guessed. It shaped the program for 32
nodes, which is what the cores and the tensors suggest, though a multiply cannot run on so few; it now shapes
it again for the gang that will run it. And its charge for needing more nodes preferred 46 nodes and 109 GiB.
A multiply's memory is now charged a third as steeply, and half by the gang that it will hold anyway. **That is a
judgement, made with `fat` in view, and the margin is about 1%:** on loopback the split is predicted only 1 to 3%
faster than the best programs without it. It gains more the slower the links are.

## Changes of layout

There were two for each multiply, of 6.4 GiB in all each. One moved the operand that had just been built from
small factors. The phase search may now finish a stem in the block modes that its user wants, even where a
replicated tensor does not have them yet: each block repeats the small steps before them, and the search
weighs that. The same option sums a split result's copies in the phase that joins its pieces.

| predicted, GiB | gang | before | no exchange of the operand | and split |
|---|---|---|---|---|
| `fat` | 64 | 103 | 96.2 | 76.8 |
| the night's `fat-00` | 32 | 14.8 | | 9.8 |
| `fat-01` | 32 | 16.1 | | 10.7 |
| `fat-02` | 32 | 21.0 | | 18.3 |
| `fat-03` | 32 | 16.0 | | 10.6 |

The night's figures are for its chains without their padding. Without the repeated steps `fat` would send
about 83 GiB (calculated), still within the aim. We did not go further and build operands where they are
*used*, which would send none of them: that pays only where an operand is nearly a Kronecker product.

**Gangs that do not match the grid still send half as much again:** 114 GiB on 63 nodes, against 133 to 145
without the split. Consecutive ranges of blocks make ragged patches there.

## A kernel with three multiplications

`tensor/simd/product.cc` does three real products on a patch of 6 rows by 4 vectors (2 with AVX2), one after
the other, and measures the sum as it writes it. It rounds as the runs' kernel does. The best of many turns, in
GFlop/s on one core of a busy machine (`tensor_matrix_product_perf`; zgemm's figure includes no measuring):

| rows × inner × columns | measured afterwards (d083bdd) | as it is written | zgemm |
|---|---|---|---|
| 375 × 125 × 125 | 85 | 91 | 66 |
| 125 × 125 × 375 | 78 | 84 | 68 |
| 1024³ | 86 | 92 | 76 |
| 4000 × 8 × 16 | 27 | 39 | 47 |
| 16 × 4000 × 16 | 25 | 41 | 41 |
| 4 × 16000 × 2 | 4.3 | 4.6 | 8.4 |
| 1 × 65536 × 1 | 6.6 | 7.4 | 2.2 |

Some very thin shapes lose. We kept one kernel all the same, since such steps are bound by making their operands,
and zgemm would cost every multiply 2 MiB. The grid now leaves blocks more rows than columns.

**A fuller pool scatters blocks.** With the split, 8% of the CPU went on copying scattered blocks for each of
their products, more than the split saved. The pool is now compacted before a multiply, and a block that is asked
for ahead waits for room in one stretch.

## More links at once

On separate machines a member waited for only 1.5 to 1.9 peers at once, and a link carries one socket buffer in
a round trip. Rounds now take their terms with the digits reversed, so that successive ones have different owners.
The cost model counts the owners that a window asks. Wider windows never won in the search, which takes a link to be
as fast as a node, so memory that the gang would leave idle is given to them afterwards. A node gives its
links an eighth of its cap in kernel buffers, up to 4 MiB each way: 1 MiB on 32 nodes of 512 MiB, where it was 256 KiB.

We suspected that setting a buffer's size after connecting left the window clamped at 64 KiB. On this kernel it does
not: the window followed buffers of 256 KiB to 4 MiB. Enlarging only the busy links for one step was not built,
since a window once offered cannot be taken back.

**The count of peers awaited did not rise.** At c21b8db, which has all of this but the widened windows, `fat` took
33.5, 24.0 and 12.7 s on 8, 16 and 32 machines and sent 54 GB on 32, not 82 (separate-machines.md). So 32 are now
nearly twice as fast as 16. But those machines were faster than the earlier ones, and a member still waited 35 to 44%
of the time, for 1.4 to 1.9 peers. Either the window was still too narrow, or it waits for a late peer and not for a
link; these runs cannot tell. The widened windows have not been run on separate machines.

## Before and after

`bench/run fat --seed S`, alternately, on a quiet AMD EPYC with 32 virtual cores. The later commit also has other work
on exchanges and runs, which are a small part of `fat`. Every answer was right to 5e-15.

| commit | seed | seconds | of the limit | sent, GiB | waiting | peak on a node (bound), MiB |
|---|---|---|---|---|---|---|
| bc4c8b4 | 26961 | 41.6 | 57.5% | 102.2 | 26% | 46.1 (50.2) |
| abd3862 | 23919 | 34.8 | 73.8% | 76.5 | 26% | 47.9 (51.4) |
| bc4c8b4 | 4525 | 43.9 | 57.2% | 102.4 | 30% | 44.4 (50.2) |
| abd3862 | 17853 | 33.5 | 71.3% | 76.9 | 26% | 48.3 (51.4) |
| bc4c8b4 | 16769 | 40.4 | 58.9% | 102.6 | 29% | 45.0 (50.2) |
| abd3862 | 30337 | 30.8 | 81.1% | 76.7 | 24% | 48.6 (51.4) |

The share counts 8 flops for a complex multiply-add, as the limit does, though our kernel spends 6. Two nodes share
each core, so a member that waits does not leave it idle.

With `--kills 2 --seed 7731`, on a busy machine, the job resumed on 63 and then 62 nodes and was right, twice. The
first run failed its memory check: the node that was killed first was reported at 190 MiB. The sampler went on reading
that pid for 137 s on a host whose pids wrapped about every 75 s, so it had most likely read another process; that was not
proved. It now stops at a process's end. In the second run the peak was 53.4 MiB, within the cap but 0.1 MiB above
the bound for 62 equal shares. That is not explained.

## Where the time went with zgemm

`fat --small` without a cluster around it, sampled by `perf` on a busy machine. That plan had four slices
and sent 43 GiB, half as much again for its flops as `fat` does.

| | share of CPU |
|---|---|
| zgemm's kernel | 54% |
| its packing and scaling | 9% |
| receiving | 10% |
| sending | 8% |
| checksums | 5% |
| changes of layout, and measuring the sum after each term | 5% |

Products of 375 × 125 × 375 would pack less, but need all 64 nodes, so that one failure would pause the job.

## The fat step in brief

Write it as C[i,j] = Σ A[i,k] B[k,j], where i, j and k number blocks. Each member owns some blocks of C, and adds one value of k to them in each *round*. For that it
fetches some blocks of A and of B. It keeps whichever set is smaller in memory, streams the other past it, and prefetches as far ahead as its memory allows. Successive rounds
fetch from different members, so many links are busy at once.
# The engine
Where memory allows, the values of k are also split over the members, which sends less. The partial results are then added up by the next
exchange. A large operand that is itself a product of small tensors is not sent at all: each member builds the blocks that it needs.
