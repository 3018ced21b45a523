# N911. A voter that reaches only the ledger keeps its vote (open)

Found by a tester.

## How it showed

One voter's own port was cut both ways, while those of its etcd stayed open. It lost the lead within 16 s, but was not replaced in 125 s. It was seen once, and nothing was lost.

## Cause

Not confirmed. Its etcd still voted, and its node kept its lease. What two more failures would then do was not tried.

## Why it is open

No fix has been tried, and no test shows it. Drain such a node.
