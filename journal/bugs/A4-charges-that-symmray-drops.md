# A4. symmray drops unused charges, and six places assumed that it does not

Found by an independent test of states after `compress()`, gates and projections. `einsum` gave forbidden entries, gradients and environments had displaced rows, and a Néel state was sampled as 000000. The other three places are [N1081](N1081-gradient-in-blocks-not-stored.md), [N1101](N1101-mpo-on-pruned-charges.md), and the diagonal of `correlations`, which now multiplies before it cuts.

## Cause

The two ends of a bond may list different charges. We made each tensor dense in their union, and returned derivatives in that shape. `einsum` took an end with one state for an axis to broadcast. A site's states were numbered by the charges that were left.

## Fix

- `einsum` never broadcasts an axis of symmray's.
- With environments, each tensor keeps its own shape, and a matrix of ones and zeros joins it to its bond. Cutting the result in the client would have missed jobs that are picked up by name. A gradient is cut in the client, since its jobs are only parts.
- `symmetry/sites.py` alone says what a site's basis is. Where that is in doubt, it refuses.

We first meant to take the union of all sites. That numbers a Hubbard Néel state 0 and 1, where it was 1 and 2, so a union must now count from zero without a gap.

Our second try numbered every site like one that lists more. An independent test showed that this renumbers a spin 1/2 beside a spin 3/2, which had been right. So a site is renumbered only if it has one charge, or charges that no model gives a site, and other doubts are refused. A second test added disjoint sets of particle numbers to those.

A charge that all sites have dropped is [N1434](N1434-a-charge-that-every-site-dropped.md).

## Test

`tests/test_dropped_charges.py`, which compares a state with zeros in some blocks with the same state without them.

## Cost

One small tensor for each end that lacks a charge, in jobs with environments. `sample` and `amplitudes` refuse states that look like pruned ones, such as most Kondo lattices, until every site lists the same charges.
