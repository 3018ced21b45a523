# N321. After a power cut the ledger waited for good for nodes that were back at other addresses

Found by a reviewer of earlier fixes, who had not written them.

## How it showed

All 13 nodes returned from a power cut, five that did not vote at new addresses. The voters said that the ledger "waits for more nodes", and named the five old addresses.

## Cause

Since the fix of [L8](L8-retired-voters-revive-an-old-ledger.md), a restart waits while five of the roster's nodes are silent. It knew them only by address, though only a voter has to keep its address.

## Fix

A node records the address under which it last registered. If it now has another, it says both when it asks for the roster. A restart asks it at the new one, and its report stands for the old one.

## Test

`test_five_nodes_that_do_not_vote_may_return_at_other_addresses`, in `tests/test_changed_clusters.py`, and `RestartRulesTest.ANodeAtANewAddressAnswersForItsOldOne`.

## Cost

The file `ledger/address` is new, and `AskRoster` and `VoterReport` have a field more. A node that has both moved and lost its disk is a new node, and its old address stays silent.
