# N320. After a power cut the ledger waited for good for nodes that had been drained and stopped

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

Five of 13 nodes were drained, reported safe to stop, and stopped. Three seconds later the other eight were killed and started again. All eight said that the ledger "waits for more nodes".

## Cause

Since the fix of [L8](L8-retired-voters-revive-an-old-ledger.md), a restart waits while five of the roster's nodes are silent. The roster named nodes that were being drained, and lost a stopped one only at the next audit, up to 30 s later.

## Fix

The roster names no node that is being drained, and is written again as soon as one of its nodes is drained or loses its lease. A node is not safe to stop while the roster names it.

## Test

`test_five_nodes_that_were_safe_to_stop_need_not_return`, in `tests/test_changed_clusters.py`.

## Cost

One more write of the roster when one of its up to 16 nodes leaves. A drained node that later becomes a voter counts, for L8, as one that joined later.
Five nodes that die without a drain, within a lease's 10 s of the power cut, are still waited for: they look like nodes that are late.
