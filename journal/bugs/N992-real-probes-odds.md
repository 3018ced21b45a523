# N992. Real probes had worse odds than promised

Found independently of the code, on a real network that was tuned to it, with a given order. With `probe=True`, 9 of 3,603 estimates were too low, by up to 11 times, and five of those errors exceeded 1e-10.
With `probe=False` none of 1,510 was. A larger form under default settings had 1 of 337 too low, within the tolerance. The promise is one in 1,000.

## Cause, inferred

A gauge cancels along the summed index, so 190 equal small terms round alike within each entry. The answer's error is then about 14 times that of independent roundings, while floats drop those terms whole.
A real probe's odds worsen in proportion. A complex probe's go with the square of the factor over its margin, which leaves them far inside the promise.

## Fix

The margin of a real probe is 16 times as wide. An ordinary real lattice then seldom passes at 1e-10, so real jobs are again checked in doubles by default, which costs them about a tenth more time.
The seed that missed most plainly now raises `Inexact`; the 3,603 were not repeated.
The commit "Probe large real jobs too, with a wider margin" has the default that lost. Left to try: move a probed answer's leaves enough that equal terms round independently.

## What else was tried

None of these had an estimate below its error.

| | trials | errors above 1e-10, all raised | largest error over its estimate |
|---|---|---|---|
| exchanges of 48 bits, though not every trial got them | 34 | 2 | 0.13 |
| void blocks, and sectors that cancel and regrow | 685 | 183 | 0.27 |
| lone products | 2,762 | 136 | 0.25 |
| a complex form of [N990](N990-small-terms-round-one-way.md) | 919 | 0 | 0.11 |
