# W11. The enclosure and the proof lost underflows, and gave 0 with an error of 0

Found by the review of `6b9627d`, independently of the code.

## How it showed

A signed chain whose value is 2^-1100, a dot product of length 3, and two tiny networks without negative numbers all came back as exactly 0.

## Cause

There were four causes. The enclosure contracted the moduli, which need not underflow where the signed network does. Leaves were scaled before their moduli were taken, so negative entries were rounded
the wrong way. Within a fused pass, a tensor whose squares had vanished counted as zero, which erased the note of an underflow. And nothing watched the scaling of a leaf's own sums.

## Fix

Only a network without negative numbers is enclosed; the others are measured, as in [W2](W2-underflow-grows-back.md). The error is now the answer's distance from the farther of the two runs, which
is a bound whatever the answer lost. Only an exact zero erases the note. A leaf's sums are watched, and are rounded in the run's direction. A leaf keeps its note when it is perturbed.

## Test

Four tests in `tests/test_shared_errors.py`, one for each cause, which failed before.

## Cost

None measured. The plan of a signed network lists two runs fewer.

Checked independently of the code: [trials against integers](../decisions/blind-spots.md) found no miss.
