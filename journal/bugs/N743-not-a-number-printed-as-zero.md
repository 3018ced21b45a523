# N743. A result that held a NaN or an infinity was printed as 0

Found by a tester.

## How it showed

`print(-(p * np.log2(p)).sum())` gave 0 for an entropy of 1, where one probability was 0 and numpy gives `nan`. The sound entries beside a NaN were printed as 0 too. `.value` was right.

## Cause

A part was printed only if it was larger than the noise. One NaN made the error estimate NaN, and nothing is larger than that.

## Fix

A part is left out only if it is shown to be no larger than a finite noise. An estimate that would be NaN is infinite.

## Test

`test_what_is_not_finite_is_printed_and_hides_no_other_entry`.

## Cost

None.
