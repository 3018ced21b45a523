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

The aim was 1.25 times COSMA's, so at most 88.5 GiB. **We send 103 GiB, which is 1.45 times: missed.**
That is 8 × 8 × 1 exactly, and 13 GiB for changes of layout. The baseline sent 115 GiB.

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

## Splitting the inner extent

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

## Where the time goes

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
