# N1521. An audit missed a fault in a small entry, and the wrong number was called proved

Found by an independent test of the core. One bit of a register was flipped in each of 16 large jobs without negative numbers, in a diagonal gauge. Four were off by 2.5e-10 to 3.6e-7, and `bounded` by 1.1e-11.

## Cause

The proof holds entry by entry, but its only guard against a faulty processor was a checksum whose slack follows a block's norm. A fault in an entry far below that norm passes, and later steps can enlarge that entry again.

## Fix

From 10^11 flops such a job gets a second run, as a `measured` one does, and two more if that disagrees. It keeps its audit, which names a faulty node at once. It is still reported as `bounded` if the check agrees and nothing has underflowed.

Keeping the single run where the leaves show it to be safe was considered. That takes a bound on how far the entries of an environment differ, which is the product of the leaves' ratios along a cut: 10^7 for entries between 0.2 and 1 on nine columns, where 10^3 would do. So it would hardly ever apply.

A job that an older release planned keeps its single run.

## Test

`AuditedSum.ALargeJobKeepsItsBoundAndItsAuditButGetsASecondRun` and `Verdict.AProofCountsOnlyWhileTheSecondRunOfALargeJobAgrees`. Both fail with the fix taken out.

## Cost

Such a job takes twice the flops. After an underflow it is `measured` in two runs, where it was `bounded` in three.
