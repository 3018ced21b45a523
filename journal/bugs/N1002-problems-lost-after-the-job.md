# N1002. Further instances of F2 and F5, after the job had ended rightly

Found independently of the code. None raised an alarm.

| call | gave | now |
|---|---|---|
| A sweep's `z * weights`, where the weights span over 308 decades, as an array or a list of results | `log()` was -inf for the smallest, and `z / weights` raised `ZeroDivisionError` or lost digits. The operand was brought to one exponent before anything looked at it. | Beside problems, such an operand's entries keep their own exponents. |
| `z + [1e100, 0]`, with `z[1]` = 1e-300 | 0 | Such a sum is made entry by entry. |
| `harrow.jax.contract` with a sweep, one of whose values is below the range of the type | 0, since it was taken for the largest one's rounding error. In float32 that takes only 1e-38. | An error, as for a single value. |
| `amplitudes` of a state whose sites all lie on one tensor | One verdict for all configurations: an amplitude was off by 7e-6. | The configurations' index always lies on two tensors. |
| `round(result)` or `int(result)` of a count above 2^53 | 12200160415121874944 for 12200160415121876738 | `OverflowError`, as from `einsum`. |
| `correlations` of operators whose norms multiply to under 1e-308 | 0, or a few digits | Refused, as such a product is by `expectations`. |

One alarm was needless. `einsum` of integers raised `OverflowError` from about 1e13 on, where its estimate passed one half, though the result was exact.
It now contracts the entries' sizes in that case. If those add up to less than 2^53, a plain run of the whole tensors rounds nothing, and gives the answer.

Left as they are:

- `einsum(..., dtype=np.float32)` flushes a batch's entry of 1e-60 to zero, as numpy's cast does. Judging each problem would make ordinary batches raise in float16.
- An operator whose own entries are subnormal has an expectation value with as few digits.
- `round` of a smaller count does not ask that the estimate be below one half. Counts of 1e14 have a bound of 4, though they are exact.

The command's `--out`, its text and its JSON were right for the same sweeps, or called them inexact.
