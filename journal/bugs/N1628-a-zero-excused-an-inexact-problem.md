# N1628. One zero in a batch excused a smaller problem that had lost digits

[K13](9-K13-allowed-noise-was-enlarged.md) has narrowed what is left here.

Found by an independent test of [N1622](N1622-forbidden-amplitudes-of-a-transpiled-circuit.md). A sweep of 2.7 and 1e-16 raised, since the second was off by 1e-6. With a third problem that cancelled to 0, `.value` gave all three.

## Cause

The client knew only the worst absolute error of the inexact problems. So the zero's noise stood for the error of every smaller one.

## Fix

The engine also reports the best relative error among them, in an added field. A zero's estimate is usually 1,024 times itself, and of n zeros one may be n times lower by luck.
So the batch is withheld if any estimate is below 1 / 4n of its problem.

A weight could also enlarge a zero's noise to any size, in `(z * weights).value`. A product or quotient that lifts it above 1e-10 of the other problems is now withheld.

**What is left:** among thousands of zeros, a problem below 1e-13 of the largest can pass with four right digits. It still raises when it is taken out. A result of format 7 is judged as before.

## Test

`test_a_zero_does_not_excuse_a_smaller_problem_that_is_no_zero` and `test_a_zero_that_a_weight_has_enlarged_is_withheld`.

## Cost

One number in the record of a job with inexact problems. Of 3,000 random batches with true zeros, 6 raise by luck; before N1622, 102 did.
