# N1000. In a very long sum, or in many slices, the answer's error outgrew a probe's noise

Found independently of the code, with complex networks that were tuned to it and had a given order.

## Cause

[N992](N992-real-probes-odds.md) found that a gauge cancels along a summed index, so equal small terms round alike, while floats drop them whole. It allowed for the 192 terms that a kernel adds at once.
But the next 192 can be the same again, and so can the next slice. The answer's error then grows with the number of terms. The probe's noise is fresh each time, and grows with its root.

| network | terms in all | error over estimate, with a probe that passed |
|---|---|---|
| N992's, times i | 192 | 0.00003 to 0.002 |
| in 1,024 equal slices | 2e5 | 0.02 to 0.09 |
| in 4,096 | 8e5 | 0.008 to 0.08 |
| in 524,288, probed by default | 1e8 | 0.02 to 0.16 |
| one product, whose large terms alternate in sign | 2.5e4 | 0.00004 to 0.001 |
| the same, longer | 1.6e6 | up to 0.1 |

Each row has two to eight seeds. Complex noise is m times too small once in m² times, so each term adds roughly 5e-9 to the chance of an estimate that is too low. That passes the promised 1 in 1,000 near 2e5 terms.
That is a model: **no estimate was seen to be too low,** and the ratio grew by less than the root from 4,096 slices to 524,288. A ratio of 0.1 should still mean about one in 100.

**A wrong guess.** The first such network passed no probe at all. Its leaves were rounded to floats alike in every slice, which gave the probe noise that grew as fast as the error.
That protects ordinary networks. It fails only where the leaves' own errors cancel too.

## Fix

A job is not probed if its longest uncompensated sum, times the slices that are added up, exceeds 2^17 (`accuracy/alike_terms.h`). It is checked in doubles, which measures any error of the answer.
The night's lattices, deep circuits and products have 32 to 8,192, so nothing changes for them. On one shared core a circuit in 1,024 slices took 2.64 s without a probe and 2.34 s with one, in single runs.
One in 16,384 small slices had not been probed before either.

| option, only reasoned about | why not |
|---|---|
| Give the probe the same noise in every slice | Slices whose environments have opposite signs would cancel its floor. With 16 random classes of slices the floor survives, but slices that differ in sign and in their sixth digit still escape. |
| A random factor for each slice, divided out when it is added | A subtree that is computed again without a new leaf would not get it. |
| A random factor for each 192 terms | Its inverse is rounded, alike for all entries of the product: the same fault again. |
| A margin that grows with the root of the terms | Large jobs' estimates are already 1e-11 or more, so most would take a third run. |
