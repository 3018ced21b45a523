# N126. Nodes deleted the newer results on the word of a ledger that retired voters had restarted

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by asking what [L8's remainder](L8-retired-voters-revive-an-old-ledger.md) costs once the late nodes boot. They keep the true ledger's logs, but their collectors took every later job for a deleted one.

## Cause

The collector believed whichever ledger of this cluster answered.

## Fix

Each store records the roster under which its files were last looked at. Before anything is removed, the ledger must have the key of each of those members, or be of a later era.

## Test

`AfterARevival`, in `src/node/care/repairer.test.cc`.

## Cost

One more read for each batch of jobs that a collector asks about, and for each checkpoint that it removes. One more file, `store/lineage`.
A node that has followed the old ledger through a change of its voters collects nothing under the true one, until the operator removes that file.

The collector's guard and its tests have since been replaced: [a file goes only on a record](../decisions/collecting-on-records.md).
