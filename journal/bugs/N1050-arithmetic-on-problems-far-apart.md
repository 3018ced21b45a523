# N1050. Arithmetic on problems that are far apart

Found when random chains of arithmetic were checked independently of the code, against long doubles. Each fault has a test in `tests/test_problems.py`.

| call | gave | cause | now |
|---|---|---|---|
| `z - z + 1e-200`, with `z` near 1e200 | `RecursionError` | A sum that loses a problem is made entry by entry (N1002). But a single entry loses its term too, if the other is a zero with a far larger error. | A single entry is not split again. |
| `z > [1e100, 0]`, with `z[1]` = 1e-300 | `Inexact` | Such a difference has an exponent for each entry, but the check that it is real wanted one mantissa. | That check goes entry by entry. |
| An entry of a product whose error was below 1e-324 of another entry's | 0 for 2, with an `error_estimate` of 0 | The entry was rightly lost in its own error. But that error was put on the exponent of the whole's error, and underflowed. | A zero takes the exponent of its own error. |
| `[1, 1.2345e-161, 1e-100]` as problems, times the same reversed | 1.58e-322 for 1.52e-322. Only the estimate showed it. | Subnormal entries were looked for after the product had been scaled up. | `Inexact`, as for any product that underflows. |

Left as they are:

- After arithmetic on one exponent, each problem has the absolute error of the whole. So `(z + 1)[0].error_estimate` can be huge though all its digits are right.
- `einsum` of integers whose terms of about 2^50 cancel to almost nothing raises `Inexact`, though no sum was rounded.
