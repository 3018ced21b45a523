# N1523. etcd refused a transaction that was within the ledger's limits

Found by an independent reading of the code. No caller is known to come so near.

## Cause

etcd was given the ledger's own limits. But a transaction gains a receipt, stamps, checksums and framing on its way.

## Fix

etcd takes twice the operations, and 768 KiB more.

## Test

`LedgerTest.ATransactionAtAllItsLimitsCommits`.

## Cost

None.
