# D5. `down` deleted samples that were never shown

Found by an independent test of the operator's commands. `harrow result --json` printed no value of a small job of samples, and noted it as fetched.

## Cause

One function printed, and another guessed what that had printed.

## Fix

`report_result` returns whether it has printed or saved everything, and `--json` lists samples as it does other entries ([A7](A7-out-of-a-sweep.md)). An independent test of that fix found that `--out-mantissa` counted too, though the text never showed `exp2`. It now does.

## Test

`test_samples_count_as_fetched_only_once_their_values_were_given`.

## Cost

None.
