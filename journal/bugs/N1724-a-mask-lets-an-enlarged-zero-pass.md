# N1724. A mask let an enlarged zero of a batch pass

Found by an independent test of [N1628](N1628-a-zero-excused-an-inexact-problem.md)'s fix. `(z * [0, 1e16]).value` gave -0.278 for -0.333, where `z * [1, 1e16]` raises `Inexact`. Its `error_estimate` was right.

## Cause

Only products and quotients asked whether a batch's zeros were still negligible, and they compared them with the present values of the other problems. So a zero's noise also passed:

- if the others were all 0, after a mask or a difference, and in every sum of results;
- after `.sum()`, which forgot that it was a zero;
- in a root, such as `abs(z) ** 0.01`;
- with any weight, if a loose `tolerance` had left it above 1e-10 of the others from the start.

## Fix

One rule for every operation (`zeros.py`): a zero's noise must stay within 1e-10 of the largest term of the other problems, or within the looser error that the job passed with.
Terms do not cancel, so `z - expected` raises nothing. If a mask leaves no other problem, the last scale is kept, and no weight raises that.

## Designs that were not taken

- Withholding whatever has only zeros left would raise for `(p * mask).sum()`, the probability of a forbidden sector.
- Comparing with the others' errors needs no state. But a zero whose terms are far larger than theirs would raise in `z - expected`.

## Tests

`test_a_zero_is_withheld_however_it_was_enlarged`, of whose 36 cases 34 failed, and `test_arithmetic_that_enlarges_no_zero_raises_no_alarm`.

## Cost

One more array in what is calculated from a batch with zeros. `abs(z) ** 0.5` raises for such a batch, since the root of 1e-16 is 1e-8. So does a masked batch that is scaled up by more than about 1e5. An `atol` avoids both.

As before, arithmetic that itself cancels raises nothing, and shows its loss in `error_estimate`. That includes a zero to which a number well above its error was added.
