# N1224. A flipped bit in the running sum gave a wrong `bounded` number

Found by an independent test of the core. One bit of rank 0's sum of slices was flipped in a job of 1.4e11 flops. The result was off by 2e-3, and `bounded` by 7e-12.
A flip in a cached leaf was noticed, but raised an `Inexact` that blamed underflow.

## Cause

The seals ended where a slice's result joined the sum. The sum's latest chunk then lay in memory for its whole range, and got a checksum only when it was written. The additions and the writing of the result had no audit either.

An answer with a broken seal was kept, and its distance from the enclosure was booked as underflow. By the code, the problems of such a result were not held to their enclosures at all.

## Fix

In a bounded job with audits, the chunk in memory always has a checksum, each addition is made twice, a term's seal is taken again after it has been added, and the result is written twice. A difference counts as a failed audit.

After a broken seal, the upward run replaces the answer. Wherever there is an enclosure, it gives the error, of each problem too.

## Tests and cost

`src/execute/range_sum.test.cc`. Such a job spends two to three times as long on adding up its slices.
