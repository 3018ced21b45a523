# N1465. The allocator could not change thousands of loans at once

Found by giving the simulator's ledger etcd's limits, and reading what could pass them. It has not been seen on real nodes.

**Cause.** All changed loans went into one transaction, at up to three operations each. etcd takes 4,096. So once over 1,365 running jobs had all lost their coordinators, as in a power cut, every round could be refused.

**Fix.** A round writes at most 1,194. If more have changed, it writes only those that take no node from another loan, so that none is lent twice.

**Test.** `LoanBook.ThousandsOfLoansChange…`, whose first transaction had 6,001 operations.

**Cost.** None below that number.

## The simulator's other gaps

A put under an ended lease now has an unknown outcome there, as in production. And holders can lose shards during a slow save (`SlowSaves.*`), which exercises [D10](D10-good-checkpoint-deleted-for-a-lost-one.md)'s answers. Neither showed a bug.
