# One arithmetic for results, and one rule for what leaves them

## The problem

About 20 bugs had come from batches, and a review found two more.

- **X2.** `(chances * exp(-outer(mu, N))).sum(1)` gave 1.5e-36 for 7.7e-53. A `Yardstick` judged a batch's zeros after every operation, with one scale for the whole array, so the row of mu = 0 excused the row of mu = 40.
- **X3.** `contract([chances, weights])` and `weights @ chances` took `.value`, and were 19 decades off. The first was called `bounded`.

Behind them were two arithmetics with the same 12 functions, one for tensors and one for problems, and a third that mirrored them for the yardstick.

## What was built

`python/harrow/values/` has one arithmetic. Each entry has an exponent and an error. An operation says only by what factor it enlarges each operand's error.
The error of a problem that *failed* in its job is also kept apart, as a doubt, and grows by the same factors. Arithmetic judges nothing. Where numbers leave (`numbers.py`), `rule.py` calls an entry inexact if its doubt is at least half of its error and exceeds the tolerance.

A batch's zeros still leave with their batch, since the manual promises that. That now needs no remembered scale: they must be small beside a sound entry that leaves with them. A zero that is broadcast, or summed with anything but zeros, stops being one.

numpy's functions know no errors (`plain_calls.py`). They get zeros only if they are listed as harmless, or are sums of products, whose outcome is bounded by calling them on sizes.
`contract` does the same with a second job (`inherited_errors.py`). Other calls refuse a result.

## Designs that were not taken

None of these was built: each failed on an example.

| design | why not |
|---|---|
| Judge each entry's whole error against its size. | `a - b` of two sound results would raise, as would `rho - rho.T.conj()` and every connected correlator. Arithmetic has no `atol` to answer that with. So a formula's own cancellation still shows only in `error_estimate`. |
| Carry an allowance beside each error. | A factor that has cancelled has an allowance above its own size, and would excuse any failed problem that it multiplies. |
| Let zeros leave if they are small beside the largest *value*. | `(z - expected).value` has no large value. So entries with doubts carry the size of their terms. |
| Keep the last scale after a mask has left only zeros. | That was the yardstick's guess. `float((p * forbidden).sum())` now raises, as `p[k]` always did. A comparison with 1e-20 is still given. |
| Refuse every result as a tensor. | `einsum("ij,ji", rho, operator)` is an ordinary line. |
| Bound a tensor's error by environments. | It is tight, but only for closed networks, and costs three runs. |

## Two leads, both true

- `int(result)` gave 11 for 11.999999999999996 with an error of 1e-13. It now gives a whole number that lies within the error, as do `floor` and `ceil`.
- `np.linalg.norm` gave 0 for entries of 1e-200, and lost digits silently near 1e-161. A call that overflows or underflows is now repeated in long doubles, and raises if its outcome does not fit.

## Two messages

`amplitudes` sorts its bitstrings into groups, and its alarm named a place among those. It now names the bitstring.

A strip with no negative entry was told that its terms cancel, and to pass `atol=1e5758`. The first guess was to look for `bounded`, but such a job is `measured` once its bound misses the tolerance, and the verdict does not record the signs.
So below an error of 1e-6 the message blames rounding, names both ways in which that grows, and advises only a tolerance. `cause` is still "cancellation".

## Cost

Processor time on a busy machine, the best of several, for a complex result of 1,000 × 1,000 or a single number. A job's result stays on one exponent until it is calculated with.

| | before | after |
|---|---|---|
| `.value` | 2.5 ms | 3.5 ms (the same code) |
| `(z + z).value`, `(z * z).value` | 123, 136 ms | 238, 251 ms |
| `z.sum()` | 39 ms | 98 ms |
| `z[3, 4]` | 34 ms | 0.03 ms |
| `float(s * s)` | 0.17 ms | 0.15 ms |

A tensor that was calculated takes 16 more bytes an entry.

## What later work needs

A new assurance is one more word in `ASSURANCES_WEAKEST_FIRST`. Wider numbers need a second part beside `Entries.mantissa`, and their own rounding in `arithmetic.py`; the rule reads only sizes and errors.

## Tests

`test_result_arithmetic.py` compares random formulas with exact fractions, with each truth at the edge of its error. `test_leaving_a_result.py` tries every way out, and loads pickles of format 8.
In `test_problems.py`, `2 * z` no longer raises until its value is taken, and a mask that leaves only zeros moved from the harmless cases to the withheld ones.
A batch that passed a loose tolerance is held to the estimate that it passed with, so doubling its zero alone now raises. The yardstick had guessed that the noise was 128 times below the estimate.
