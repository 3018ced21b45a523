# N988. Tiny samples share a processor's fault with their check

Checked independently of the code, by flipping bits in the registers of a member's compute thread (`tests/faults/host/arithmetic.py`).

## How it showed

A job had 60 samples of a 6 × 8 lattice, with environments, and the default settings. In 2 of 19 struck runs, all 48 environments of 57 or 58 samples were wrong, by up to 2^-10 and 2^-8.
They were `measured`, with estimates near 2e-12. The accuracy page promised `Inexact`.
A `bounded` sample had no protection at all: audits began at 10^11 flops, but of one sample, and lanes had none.

## Cause

The errors were exact powers of two and spared the values, which points to the 1 that begins the backward sweep. `LaneMachine` wrote it once, and every sample's answer and check then read that row.
So short a moment is probably met this often because the write touches a fresh page, and the thread is stopped in that fault. The leaves were also loaded only once for both runs.

## Cure

A check reads all leaves anew through a reader of its own, writes the constant again, and puts each sample into the next lane. That is the commit "Let a sample's check share no loaded leaf with its answer". None of 21 struck runs was then wrong, nor any of 56 with `bounded` samples, of which 27 were mended.

A `bounded` sample is made twice in that way, and must agree to the bit (`execute/samples/repeating.h`). Otherwise its node is left out. One that takes a gang is audited or, if too small for that, measured.
Without a cluster, samples are repeated from 10^11 flops in all, as other jobs are audited.

Checksums through each pass would be cheaper than repeating. They were not built: they see an error only beside a tensor's largest entries, and in a cold spin glass a small entry can later decide the sum.

## Test

`SampleRunner.AFaultInTheLastBitsOfAnyBoundedSampleIsFound`. The trial, repeated, gave no wrong sample in 89 struck jobs of four kinds. In 20 of the 34 `bounded` ones, a fault was found and mended.

## Cost

Twice the arithmetic for `bounded` samples. 10,000 glasses of 16 × 16 on 32 nodes, through a kill, took 8.1 s before and 8.7 s after, on different hosts.
