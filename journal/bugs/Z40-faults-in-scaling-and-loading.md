# Z40 and Z41. A job with one run missed faults in scaling and in loading

**Fixed,** before any release. Both were found by [flipping bits in a running job's registers](../measurements/review-of-both-proofs-as-defaults.md#a-faulty-processor). A second run used to show such faults.

| | where the bit was flipped | result |
|---|---|---|
| Z40 | while gathered blocks were brought to one exponent | `certified`, and off by 2e-4 |
| Z41 | in the same routine, which also scales each leaf of a norm as it is loaded | `bounded`, and off by 2e-7 |

## Cause

`unify_sealed` sealed its result afresh, since scaling changes the seal of a subnormal number. A leaf got its seal only after it had been copied and scaled.
A certified circuit reads its leaves a second time for its exact operands, so only a norm had the second hole.

## Fix

A seal does not depend on the scale. So a run that is to be proved keeps the seal that its parts had, unless it has underflowed. A norm's leaf is copied twice, and gets the seal of the first copy.
A subnormal number now looks like a fault there, which costs the job its proof and nothing else. The tests use one in place of a fault.

Tests: `Z40` and `Z41` in `src/execute/accuracy/guarding.test.cc`.
