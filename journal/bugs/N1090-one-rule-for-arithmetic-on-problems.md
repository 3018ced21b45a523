# N1090. One rule for arithmetic on problems

N1002, N1050 and N1070 each mended one more case. So random chains of all operations were checked independently of the code, against a model of 60 digits (`tests/test_chains_of_problems.py`).
Of the first 300 chains, 222 failed. Most had a useless estimate or a needless `Inexact`. With the demand for a useful estimate left out, 41 still gave something wrong:

| chains | what came out |
|---|---|
| 20 | An entry in which nothing had cancelled was wrong, as a false 0 for instance. Only its estimate showed it. |
| 10 | `<` ordered complex problems. Their imaginary parts were judged by the largest problem. |
| 6 | `a < b` had the wrong shape. If only `b` was far apart, it was of a subclass. Python then swaps the operands, so the mask had the axes of `b`. |
| 4 | One of numpy's functions gave 0, as `np.square` did for 1e-176. |
| 1 | An error exceeded its estimate. |

Later seeds found two more. An amplitude of 1e-328 beside 1 was taken for a forbidden one, so `.value` gave 0; it now raises. And amplitudes of equal bitstrings did not count as problems.

## Cause

Problems were calculated on one exponent and one error. Each operation then had to notice what that had lost.

## Fix

**If an operand holds problems, each entry has its own exponent and error** (`python/harrow/entrywise.py`). So nothing needs noticing, and those special cases and the subclass are gone.
A sequence of results counts as problems, and so does a single number beside an array. Comparisons always go by entry, and samples have them too.
numpy's other ufuncs raise `OverflowError` if they take a problem or a single number out of range.

Two tests had demanded `Inexact` from a product that spreads its problems. They now demand its right value.

| processor time, on a busy machine | before | now |
|---|---|---|
| `z * z`, 1,000 problems far apart | 850 ms | 0.6 ms |
| `z * z`, 100,000 problems of one size | 18 ms | 35 ms |
| `z + 1`, likewise | 24 ms | 33 ms |
| `t > 1`, one tensor of 100,000 entries | 15 ms | 23 ms |

Left as they are:

- One tensor keeps one exponent and one error, since its estimate is relative to its largest entry.
- Tensors in a list, and samples, meet by position and not by their labels.
- A forbidden amplitude stays a zero in `.value` even after a huge weight. Its estimate shows that, and taking it out raises.
