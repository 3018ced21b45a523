# N988. Tiny samples share a processor's fault with their check

Checked independently of the code, by flipping bits in the registers of a member's compute thread (`tests/faults/host/arithmetic.py`).

## How it showed

A job had 60 samples of a 6 × 8 lattice, with environments, and the default settings. In 2 of 19 struck runs, all 48 environments of 57 or 58 samples were wrong, by up to 2^-10 and 2^-8.
They were `measured`, with estimates near 2e-12. The accuracy page promised `Inexact`.

## Cause

The errors were exact powers of two and spared the values, which points to the 1 that begins the backward sweep. `LaneMachine` wrote it once, and every sample's answer and check then read that row.
So short a moment is probably met this often because the write touches a fresh page, and the thread is stopped in that fault. The leaves were also loaded only once for both runs.

## Cure

"Let a sample's check share no loaded leaf with its answer". None of 21 struck runs was then wrong, nor any of 56 with `bounded` samples, of which 27 were mended.
