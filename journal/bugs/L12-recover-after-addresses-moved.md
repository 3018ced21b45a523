# L12. After addresses had moved, `harrow recover` deleted every copy of the ledger

Found by the review of `6b9627d`, independently of the code.

## How it showed

The hosts came back from a power cut with each other's addresses. The nodes advised `harrow recover`, it reported success, and within seconds no copy was left.

## Cause

The survivor's member still had its old address. So the manager took it for lost and invited its own node, which discarded the log. The other nodes had deleted theirs as soon as they saw the new era.

## Fix

- A recovery gives the member its node's present address, by an entry in its log.
- A node never gives up a log whose member is still in the roster.
- Logs of an earlier era stay until the new one has three voters, and are then set aside, never deleted. So is the survivor's own, as it was before.
- The nodes say which disk is at which address, and that the old addresses would do.

## Test

`RestartTest.ARecoveryAtOtherAddressesServesAndDeletesNoLog`, and `RestartRulesTest.ALogIsDeletedOnlyForALedgerThatHasHadItsMemberAndRemovedIt`.

## Cost

Each recovery leaves a copy of the ledger on each former voter's disk, until an operator deletes it.
