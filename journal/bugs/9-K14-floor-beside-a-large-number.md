# K14. `floor` moved to the next whole number beside a large entry, or a large zero

Found by independent tests of [K11](9-K11-the-client-dropped-wide-digits.md)'s fixes. On eight tensors or more, the first case was a regression.

## Beside a zero that passed by its `atol`

In a wide batch [2.75, 0, 5] whose zero has terms of 3e29, 2.75 had an estimate of 27. So `round` and `log` raised, and `floor` could move by up to half a unit.

**Cause.** A job stated the worst error of the problems that pass only by `atol`, and not which they are. So the client gave it to all.

**Fix.** The job lists them, as it does the inexact ones: the first 2,048, and a limit on the size of the rest. It also states the worst error of the others.

That was the suggested cure, and it was only half of it. The running estimate is one figure for the whole result, and comes from the largest terms, here the zero's. Shared out by size it put 2.75 in doubt too, which then passed by the `atol` and was on the list.
Without an `atol`, six checks would overrule that estimate. A job that gives low parts now makes them with one too. A job in doubles does not, since whoever gives it an `atol` would pay four times for digits that were not asked for. Its estimates are then too large, but sound.

## Beside a large entry of the same tensor

floor(0.9) was 1 beside 1e14, and floor(1e10 + 0.75) was 1e10 + 1 beside 1e30.

**Cause.** `floor`, `ceil` and `int` take the nearest whole number if that lies within the error, so that a count of 11.999999999999998 is 12. But an entry has the error of its tensor's largest, which may be 0.4.

| option | verdict |
|---|---|
| Never move. | `int` of a count would often be one too small. |
| Move only by the tolerance, relative to the entry itself. | A count of 12 that is a difference of terms of 1e9 is truly 1e-7 off, and would give 11. |
| Give each entry of a tensor without signs its own error. | Exact for those tensors, but it does nothing for the others, or for anything calculated from them. |
| **Move only across a gap that looks like rounding.** | Chosen. It must be within the error, and within 1/1,024 or the tolerance. Where the error is half a unit or more, it must be within the number's own last digits. |

`int` raises for a number whose error reaches the next whole one across a larger gap, since it may be a count or not.

**What is left** is in the nature of a floor: 0.9995 with an error of 0.4 cannot be told from a count of 1 with noise, and gives 1.

## Tests

In `tests/test_wide_digits.py`: `test_nor_their_estimates`, `test_nor_if_there_are_more_such_zeros_than_a_job_lists`, and the last two.

## Cost

Up to 6 KiB in the record of a batch with an `atol`. A wide batch beside such a zero takes eight runs in place of two. `Problems` has one more field, which format 9 skips.
