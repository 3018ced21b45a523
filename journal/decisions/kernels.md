# Kernels

The rows and the products described here were later replaced: see [one-kernel.md](one-kernel.md) and [complex-products.md](complex-products.md).

All figures are from one core of an AVX-512 Xeon while the machine was very busy (load 30 to 90 on
32 cores). Trust the ratios between alternating runs, and not the absolute figures.

## The problem

Permute, zgemm and permute back reaches 7% of the zgemm limit on a strip, and five steps fused on a
tile reached 63% in an experiment. The engine needs that for any modes, for blocks that arrive in
hundreds of pieces with exponents of their own, and for runs of two scalars.

## Three kinds of pass

- A **tile pass** takes as many steps as fit in 4,096 rows. A row is eight spectator elements with
  real and imaginary parts apart. Each step reads its rows in sequence, and writes them through a
  table into the order that the next step wants, so the kernel knows nothing about modes.
- A **panel pass** does one step with a large operand. It packs panels straight from the tensors
  and uses the same kernel. Calling zgemm would pack everything twice, and cost each node BLAS's
  buffer (reasoned, not built).
- A **direct pass** is plain loops. A 16-term run compiles in 0.6 µs and executes in 0.4 µs.

`tensor_run_perf`, as a share of zgemm on the same core, with the same instruction set:

| run | AVX-512, first version | AVX-512 | AVX2 |
|---|---|---|---|
| strip, 1 MiB | 70% | 83% | 96% |
| strip, 4 MiB | 74% | 87% | 98% |
| strip, 64 MiB | | 78% | 87% |
| bonds of 3 | 61% | 62% | 76% |
| bonds of 5 | 71% | 83% | 96% |
| bonds of 6 | 85% | 104% | 113% |
| bonds of 9 | 72% | 85% | 101% |
| two-qubit gates, 8 MiB | 62% | 67% | 76% |
| a 600 × 600 operand | 70% | 77% | 99% |

The first version (53006e7) was timed on small pages, which explains a few points of the gap. AVX2 was
run on the same Xeon; no AMD machine was tried. `run_cost` takes 0.2 to 15 µs for these.

## Three multiplications for a complex product

GFlop/s, counting eight flops for each product:

| | four | three, in two loops | **three, in one loop** |
|---|---|---|---|
| strip, 4 MiB | 61.7 | 66.1 | 67.5 |
| bonds of 3 | 49.2 | 51.0 | 54.8 |
| bonds of 6 | 69.2 | 77.9 | 77.9 |
| bonds of 9 | 65.1 | 70.7 | 75.7 |
| two-qubit gates, 8 MiB | 49.2 | 46.9 | 46.5 |

Two loops need fewer additions, but the first of them waits for loads. Of the ways to save a
multiplication we took the one that is exact for a real operand, so a permutation changes no digit.
The price is somewhat more rounding: of 60 strips with mild gauges, 7 were off by over 1e-9, and 2
before. Prefetching the next block's rows gave about 3% more. With that, blocking the rows for the
L1 cache lost 3 to 5%, and went. It came back later, on a core shared by two threads: see
[tiles.md](tiles.md).

## What did not help

The phases of real plans are slower than the table above, since their blocks are cold and in up to
256 pieces. Gathering and scattering take 30 to 45% of them. We expected to hide that, and could
not. GFlop/s on a sample of each plan's phases, variants alternating in one process:

| | `strip` | `deep` | `compact` | bonds of 3 | mixed | `slices` |
|---|---|---|---|---|---|---|
| **as kept** | 38.5 | 35.1 | 46.7 | 36.5 | 41.8 | 62.7 |
| fetch the next tile during the steps (535c44f) | 37.5 | 34.2 | 43.6 | 35.0 | 40.8 | 55.1 |
| fetch 24 rows ahead while copying | 39.8 | 36.6 | 45.3 | 36.5 | 41.0 | 59.9 |
| tiles of 2,048 rows | 38.4 | 35.2 | 46.2 | 36.4 | 38.1 | 55.9 |
| intermediates laid out for their reader | 38.1 | 35.5 | 46.4 | 37.7 | 40.2 | 62.3 |
| write stretches of 32 elements, not 8 | 38.7 | 36.2 | 45.8 | 36.7 | 39.9 | 58.4 |

With the next tile fetched early, the gather still missed the cache. Our guess, not confirmed, is
that power-of-two strides put a tile's lines into too few sets. What is left to try is to write a
pass's last step straight to memory, and to make passes fewer in the planner. [tiles.md](tiles.md)
takes it from here.

## Exponents

The gather scales each piece, and the scatter finds the largest element, so there is no extra pass.
Operands are scaled into [1, 2) and a pass has at most 32 steps, so nothing overflows. Underflow
inside a pass cannot be ruled out beforehand. When it happens and a step's output is faint, the pass
is done again with the tiles enlarged after that step.

## OpenBLAS

- **Debian's serial OpenBLAS is not safe to call from two threads.** It hands out its packing
  buffers with no lock. With eight threads, 42,000 to 49,000 of 400,000 products were wrong, with no
  error. The program now exports locked versions of the two buffer functions, and none is wrong.
- It is opened on first use, after we have named its kernel from the processor's features. Loading
  costs 180 KiB of private memory, which an idle node does not pay.
- Calls of at most 512 rows keep its private memory to 1.7 MiB a thread with the SkylakeX kernel,
  and 2.3 MiB with Haswell's and Zen's (`tensor_matrix_product_perf`).
- `add_product`, with its search for the largest element, ran at 75 to 79 GFlop/s on blocks of 100³
  to 300³, and at 64 to 66 on large ones. The panel pass is no faster, so fat steps stayed with zgemm,
  until they got a kernel of their own (distributed-multiply.md). OpenBLAS now only measures the limit.
