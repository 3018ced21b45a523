# N580. A ledger of fewer than four voters confirmed writes that were on one or two disks

Found by a tester.

## How it showed

Just after `harrow recover`, a token was revoked with status 200. The survivor then lost its disk, and no other node failed. After a second recovery the token worked again.
Quotas, new tokens, cancellations, deletions and jobs' progress were as exposed, also in a cluster of fewer than four founders. Files were collected on the same ledger's word.

## Cause

Only submissions waited for four voters ([L9](L9-too-few-voters.md)).

## Fix

The ledger holds `ledger/growing` while it has fewer than four voters. A recovery writes that key on its trial copy, before any node can reach it, and the manager deletes it with the first roster of four voters.
The one `Ledger` that a node's other parts get, `DurableLedger`, makes every write conditional on its absence. That answers both objections in [N120](N120-writes-on-two-disks.md): a node's old roster does not matter,
and a write that is held back is never made, so no read shows it.

A write from before the recovery may also be on the survivor's disk alone. So whatever relies on one without writing checks the key too: the collector, a repeated submission, and any other request that is no GET.

A recovery also forgets `ledger/removal`. By reading, a removal that had been decided against the survivor could otherwise have taken the new ledger from four voters back to three.

## Test

`test_a_recovered_ledger_is_read_but_confirms_no_change_until_it_has_four_voters` in `tests/test_lost_quorum.py`, and `DurableLedger`. `VoterSearch` now requires three disks in every era, from its first roster of four voters on.

## Cost

One key, one more condition and read within each write, and one more read for each request that changes something. After a recovery, changes and running jobs wait for four voters: about 20 s, and longer with a large ledger.
With three nodes or fewer, a recovered cluster serves its records and results, but nothing can be revoked or deleted until a fourth node is started. The 503 says so.
