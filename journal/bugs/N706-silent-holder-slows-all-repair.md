# N706. One silent holder slowed all repair to a blob in five seconds

Found by a tester.

## How it showed

Seven nodes kept 200 results. One died, and another was cut off from all but the ledger. After 125 s, 44 results still had two copies.

## Cause

Each repair begins by asking the holders, and waited for the silent one anew.

## Fix

The repairer remembers a holder that it has waited for in vain while another answered. For 20 s, or until that node restarts, it repairs without it, and turns to it only if that fails. Blobs over 100 MB, which take longer to copy than the wait, are asked about as before.

A roll call would not do: a node whose store hangs still answers it, and a busy one may miss its second.

## Test

`Care.ASilentHolderIsNotWaitedForOnceForEachBlob`.

## Cost

A holder that stalls for 5 s may have more of its copies moved than before. A silent node that holds nothing is not remembered, and still costs a second whenever it is chosen for a new copy.
