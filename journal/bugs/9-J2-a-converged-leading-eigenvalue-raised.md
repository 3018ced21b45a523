# J2. A converged leading eigenvalue raised by default

**Partly fixed.** An independent test of sweeps found it in format 9.

The eigenvalue 1 of exclusion processes, directed percolation and stochastic six-vertex rows raised, though the alarm's own result had it to 13 digits.

## Cause

These rows have a copy of 1 in each sector, and a dense spectrum just inside the circle. To exclude a larger eigenvalue, the last start must resolve a further copy to a tie. The search ran out of its 1,250 products.

## Fix

For vectors of up to 2^18 elements, the default of `most_products` rises with their size, up to fourfold.

| row | default of format 9 | 5,000 products | 48 vectors |
|---|---|---|---|
| exclusion, 14 sites, rate 0.1, k = 2 | raises | 3.1 s | raises |
| six-vertex, 14 sites, weights 1, 0.05, 0.95, k = 2 | raises | 2.1 s | 3.0 s |
| exclusion, 16 sites, rate 0.5, k = 2 | raises | 4.5 s | 4.2 s |
| percolation, 16 sites, k = 1 | raises | 3.3 s | 2.9 s |
| exclusion, 16 sites, rate 0.1 | raises | raises | raises |

A larger default basis lost: it cured fewer, takes memory, and made the predicted flops of an Ising row over three times the real ones.
Four times the products for all small vectors lost too. Tiny matrices do not need them, and a hopeless one then took 11 s to raise.

Test: `test_the_leading_eigenvalue_of_a_slow_exclusion_process_passes_by_default`.

## Cost

A hopeless search of middling size takes up to four times as long to raise.

## What is left

Slower or wider rows still need `most_products` or `krylov_vectors`. The alarm names those, but cannot say that they are the cause: a run hands the verdict only a value and its noise, and format 9's client knows only two causes.
`test_so_does_that_of_a_wider_one` is a strict expected failure. Its row still raises with twice the default products, so it does not depend on roundings.
