# Reuse between slices

## The problem

65,536 small slices should cost their arithmetic. In `slices --small` the multiply was 40% of the samples
([tiles.md](tiles.md)), and every slice opened 31 leaves again, through the file and the heap. Before trimming
that, we asked whether the arithmetic itself was needed. For each sliced mode, this is the share of a slice's
work that depends on it, lowest first:

| plan | slices in a range | shares |
|---|---|---|
| `slices --small` | 47 | 0.40, 0.40, 0.40, 0.50, 0.65, 0.85, then 0.95 and more |
| `slices` | 16 | 0.72, 0.77, 0.83, 0.83, 0.87, then 0.96 and more |
| five compact circuits of the night | 1 | one has 0.63 and 0.85; all the rest are 0.97 and more |

So when one of the cheap modes changes, much of the slice is as it was.

## Options

- **Remember results in the executor**, by the digits that they depend on. Not built: the memory would not be in
  the plan, and nearly all the work is in one phase, which the executor cannot cut.
- **Periods in the plan** (kept; `src/plan/layout/reuse.h`). The cheap modes vary fastest, a phase is cut where
  its period falls, and operations are sorted by falling period. A slice then simply starts at a later operation.
- **Keep the packed operands.** Not built. They take twice the operands' memory, and packing with SIMD was less code.

Sorting is what makes checkpoints safe. Our first idea was to skip operations where they stood. Then a checkpoint
could hold a value whose maker and reader had both been skipped, and a gang that resumed would read rubbish. Sorted,
everything after the starting point runs, and everything live before it is a kept value of the current period.
A range's first slice runs whole, so a range's sum has the same bits with and without the skipping; a test checks that.

`slices --small` now does 0.89 TFlop, where the best known order counts 1.61. The plan's predicted flops are still
those of the tree. Its predicted time counts the periods.

## What else a small slice cost

- A sliced leaf takes few forms, and they are now kept (`leaf_cache.h`), in 128 KiB taken from the phases' tables.
- Operands are packed with SIMD, in the panel pass too. A small tensor in one part no longer has its cache lines
  requested. With the new multiply, replays of `slices --small` gained 14% with AVX-512 and 16% with AVX2. The
  multiply alone gave 1% and 9%.

## The embedded mode

All threads used to share each slice, and a pass over 2^14 elements occupies few of them. Now ranges go to several
executors, as many as the memory allows and the cost model favours, since each makes its own invariant values.

## Whole jobs

On a quiet AMD EPYC of 32 hardware threads, `57f970e` against `64859d1`, which has other changes too. Runs alternated.

| | before | after |
|---|---|---|
| `bench/run slices --small --nodes 32`, seconds | 4.50, 4.54, 4.34 | 2.82, 2.67, 2.50 |
| its share of the limit | 36%, 36%, 37% | 60%, 59%, 64% |
| such a network in `harrow run`, seconds without planning | stopped at 12 in all, three times | 0.92, 0.93, 0.91 |

Unsliced jobs in `harrow run`, one run each: `strip --small` took 7.0 s on 8 threads and 2.8 s on 32.
`deep --small` took 1.64, 0.71 and 0.41 s on 2, 8 and 32.

## Left to do

- Only slices with no blocked value have periods. Of the night's compact circuits only one would gain.
- The order search does not know of periods, and might find trees that share far more.
- One tile in each pass is weighed for the error estimate. On small tensors that is 4% of the time, and it stays.
- A cluster node with several threads still shared each small slice among them. [That came later](threads.md).
