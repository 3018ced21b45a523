# W2. A sector that underflowed and then grew back was dropped, with no alarm

Found by the review of `6b9627d`, independently of the code.

## How it showed

The norm of |0...0> plus a normalised random MPS of 300 sites came out as 1 in place of 2, with an estimate of 2e-12. `verify=True` did not help.

## Cause

Every run lost the same numbers. The running figure for that loss grew by the other factor's largest entry, but a loss can grow by the sum of a column. The verdict trusted the figure as a bound. Environments in real form had nothing else at all.

## Fix

No checked result uses the figure any more, only the fact that something underflowed. Wherever a check underflows it adds random noise, far larger than the loss, to what that
step wrote. The noise grows as the lost numbers would have, so the check's distance from the answer covers the loss ([the argument](../../docs/accuracy.md#errors-that-a-second-run-would-repeat)).
That holds for every kind of check and of output. An answer that underflowed needs a check in doubles. The squares that the direct pass takes for its estimate no longer raise the flag.

## Test

`tests/test_shared_errors.py`: a sector that grows back, real and complex, in direct and fused passes and on a gang, failed before. One that is lost for good raises nothing. `Dither.ACheckPutsMoreNoiseWhereItUnderflowsThanItLoses` covers each kernel and instruction set.

## Cost

A measured job whose answer underflows takes at least three runs. It raises a false alarm if the loss comes within 2^114 of mattering, unless it has no negative numbers ([since cured](N52-alarms-near-underflow.md)). [W12](W12-absorbed-terms.md) has the figures of the trials.

## What was not taken

A true running bound, or an enclosure of the moduli, grows exponentially with the depth of any signed network. Every deep circuit with one harmless underflow would have raised an alarm. (Reasoned.)

Checked independently of the code: [trials against integers](../decisions/blind-spots.md), which found no miss but [false alarms](N52-alarms-near-underflow.md), and a subnormal factor after up to 60 steps that enlarge a tile, which raised.
Two tests of `Verdict` were replaced, since runs that agree now excuse an underflow. That rests on the test in `Dither`, which asked only for a sum that is not zero. It now asks for more noise than any loss, in both precisions.
