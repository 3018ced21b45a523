# N1245. One user's long polls delayed every other user's wait

Found by an independent test of the fix of [G1](G1-revoked-token-read-a-result.md). No release had it.

## How it showed
One user kept 600 waits of a second open on a node. Another's wait then ended 6 s late, where it had been 0.03 s.

## Cause
The check of each answer made its own read of the ledger, on the one thread that ends all waits. Equal requests for a list were checked one by one too.

## Fix
Answers that are made from one read share the reads that check them, one for each token (`api/later_reads.h`).

## Test
`JobWaitersTest.ACrowdThatWaitsForOneJobSharesTheCheckOfItsAnswers`.

## Cost
None.
