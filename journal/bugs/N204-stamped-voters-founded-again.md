# N204. First voters that had lost only their `ledger` folders founded a new ledger, and then refused it

Found by a developer, while fixing or checking other bugs.

## How it showed
On real processes. Every node answered "none of the ledger's 5 voters served", with two cluster numbers. Nothing was erased, but the new ledger was in the way of a restore.

## Cause
Whether a node may found a ledger did not depend on whether its folder already belonged to a cluster.

## Fix
A node that starts with a stamp does not found. The reason says to restore the disks, or to empty the folders.

## Test
`tests/test_destroying_last.py`, which failed without the fix.

## Cost
None.
