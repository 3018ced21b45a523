# A2. Samples lost a leaf's small entries, and called the number proved

Found by an independent test of samples. A cold Ising ring gave `0, bounded` with an error of 0, where log Z is 2428.7.

## Cause

The lanes scaled their leaves before they set the direction of rounding, so both sides of the enclosure began from the same zeros. That is [N1004](N1004-lanes-enclosed-what-was-already-lost.md), and was mended there.

Behind it, jobs, the lanes and lone products each had their own copy of the rule that says when a result is `bounded`. Lone products also had two copies of the rule for the error that a result may have.

## Fix

`assure()` and `allowed_error()` in `execute/accuracy/verdict.h` are those rules, and all three use them. A shortcut gives only its proved limit, and hands over to the general path unless `weigh()` passes it.
A run's direction and its dither are set together, from its entry in `Checks`. A sample counts as having signs until its leaves have been seen, and a lone product so faint that its error could underflow is left to a plan.

## Test

`tests/test_enclosures.py` compares rings whose entries span up to 2^2060 with their exact rational values: alone, as samples, beside a complex sample, and on a cluster. The last three fail on the release before N1004.

## Cost

None.
