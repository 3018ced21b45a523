# K13. Noise that was allowed once was enlarged later

Found by independent tests of the clients and of changes of plan. Some of it was known, and some of that remains.

## An allowance that outlived its unit: fixed

With a norm of 1e30 and `atol=1e18`, `z / norm.value` kept the allowance of 1e18. A weight of 1e20 on a zero then gave 23310.6 for 1.

An allowance never grew, but it shrank only in a quotient by a result. Now it shrinks with every factor below 1, down to the tolerance, and still never grows.
Letting it grow back to the `atol` would be no cure, since `z / 1e30 * 1e20` is then just `z * 1e-10`.
The cost: `z / 1000 * 1000` raises for a zero whose error is above both 1e-10 and a thousandth of its `atol`.

An independent test of that fix found that an allowance outlived a root too. For `z` = [1e30, 0], `abs(z) ** (1 / 100)` gave [1.995, 1.392], since the allowance shrank only as the error did. At the scale of 1 it raised.
The root of the allowance, 1.51, would still excuse that. So for an entry within its error of zero, the allowance counts as the tolerance's share of some norm, and becomes that share of the norm's root.
It is not cut below the square root of the tolerance, so `abs(variance) ** 0.5` with `atol=1e-6` works as before. Entries that have digits keep theirs.

## A small problem among zeros: mostly fixed

With `precision="double"`, a problem of 1e-16 passed as one of its batch's zeros, though doubles gave up to seven of its digits ([N1628](N1628-a-zero-excused-an-inexact-problem.md)). Of n zeros, one agrees with its check to 1/n by luck, so one check cannot show more.

If one more check would settle that, the engine now makes it, and says that `one_is_no_zero`. The table has how often a problem passed, by how much of its terms was left:

| zeros | | 1e-9 | 1e-10 | 1e-11 | 1e-12 | 1e-13 | 1e-14 |
|---|---|---|---|---|---|---|---|
| 3 | before, of 100 | 0 | 2 | 19 | 76 | 96 | 100 |
| 3 | after | 0 | 0 | 0 | 0 | 14 | 72 |
| 4,000 | before, of 8 | 6 | 8 | 8 | 8 | 8 | 8 |
| 4,000 | after | 0 | 0 | 0 | 3 | 8 | 8 |

Of 1,330 batches of 3, 100 and 4,000 true zeros, none raised, and they took 2.004, 2.03 and 2.1 runs on average.
Other jobs do not look. By default wide arithmetic finds such a value. And where Harrow has rounded the gates, a forbidden amplitude truly has two or three digits ([N1622](N1622-forbidden-amplitudes-of-a-transpiled-circuit.md)), so looking would bring alarms to ordinary circuits.

**The rest has no cure in doubles.** A value below the rounding of its terms gives the same runs as a zero. Whatever withholds it withholds every batch with a zero. It is within the tolerance of its batch's largest, and raises when it is taken out.

## A weighted sum of a forbidden entry: no bug

A report had -3.26e-15 for 7e-19. Its entry was a sum of rounded cosines, which for those doubles is exactly -3.2566542e-15. Wide arithmetic had found that to ten digits, and the manual promises it.
Against exact fractions each such sum is right or raises, also with true zeros, and also in doubles.

## `np.dot([p, q], w)`: no fix is possible

An object that logs every attribute and call was given to numpy 2.4. It saw the same for `np.asarray(p)`, `[p] @ w`, `w * [p]` and `np.einsum("ij,j", [p], w)`: two lookups, and one `__array__(None, None)`.
`np.dot` asks a second time with a type, as `np.asarray(p, float)` does. Neither `__array_function__` nor `__array_ufunc__` is called. So a result must answer them all alike:

| answer | why not |
|---|---|
| Raise. | It stops every plot and `np.testing` of a batch with a forbidden amplitude. |
| Give an array of results, so that their own arithmetic runs. | `np.asarray(p)` then has no numeric type. |
| Give the zeros as 0. | A true 3e-17 times 1e20 is as wrong as 0 as it is as noise. |
| Look for a list that holds the result. | Results are kept in lists for every other reason too. |

## A small entry of one tensor: no fix without new alarms

`float((t * [1, 1e20]).sum())` gives the noise of `t[1]`, and only `error_estimate` shows it. But `float(t[1])` must work, as for a forbidden entry of a density matrix, and so must any multiple of a number that works, or `rho / rho.trace()` and every change of units could raise.
The sum is such a multiple, plus a sound term. Treating the entry as if it had passed by an `atol` of 1e-10 of the largest would stop it, and equally `1e4 * rho` for a `rho` with an error of 1e-13.
A user who wants that alarm gets it by making the entries problems.

## Test

`tests/test_allowed_noise.py`, whose two expected failures show what remains, and `test_a_list_of_batches_gives_no_product_that_enlarges_their_zeros`.

## A false alarm that the further check brought

An independent test found that with `precision="double"` the Fourier transform of a cosine raised, in 29 of 48 tries on 64 to 1,000 sites. The user's rounded phases leave up to five true digits in each zero, and only Harrow's own rounded gates were exempt.

A problem now counts as no zero only if it has over three digits, and its noise is below 2^-63 of the largest problem, which means that its terms are far smaller than the others'.

| rule | spectra that raise, of 16 | the same under a filter of 1e-6, of 8 | small problems that pass, of 24 |
|---|---|---|---|
| No further check, as in format 9 | 0 | 0 | 17 |
| Any digits beyond luck | 13 | 7 | 0 |
| Only by its digits (2^-9) | 11 | 4 | 0 |
| Only by its noise | 0 | 6 | 0 |
| Both | 0 | 4 | 0 |

A zero with four digits, which a weight in the network had made far smaller still, then raised: 37 of 84 filtered spectra, and none in format 9. By itself it gives the same runs as the small problem that must raise.
But its company differs. Beside true zeros, a small problem is the only one with digits, while in a spectrum nearly every zero has some. So where 32 problems or more have failed, and their checks agree with them to a quarter in the geometric mean, the best one is judged against that mean. None of the 84 raises now.

| pass, of 8, by the share of their terms that is left | | 1e-9 | 1e-10 | 1e-11 | 1e-12 | 1e-13 |
|---|---|---|---|---|---|---|
| one small problem and 100 zeros | format 9 | 1 | 2 | 6 | 8 | 8 |
| | before this, and now | 0 | 0 | 0 | 2 | 8 |
| 40 small problems | format 9, and now | 0 | 0 | 0 | 2 | 7 |
| | before this | 0 | 0 | 0 | 0 | 0 |
| 40 small problems and 40 zeros | format 9 | 0 | 0 | 0 | 5 | 6 |
| | before this | 0 | 0 | 0 | 0 | 0 |
| | now | 0 | 0 | 0 | 0 | 3 |

**What is left:** so dozens of small problems that all have only three or four digits look like a spectrum, and pass as they did in format 9.
And a problem between 1e-16 and 1e-13 of the largest, whose terms are of the ordinary size, passes with up to five digits, as in format 9. See `tests/test_rounded_zeros.py`.
