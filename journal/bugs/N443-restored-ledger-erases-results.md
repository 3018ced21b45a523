# N443. After the voters' ledger was restored from a snapshot, the nodes erased every newer result

Found by a tester.

## How it showed

All five voters' `ledger` folders were restored during a power cut. The ledger restarted by itself, and within 20 s the copies of five later results were gone, also from disks that had not been touched.

## Cause

To the collector, a job that the ledger does not know has been deleted. [N126](N126-revived-ledger-deletes-results.md) and [N201](N201-recovery-erased-forgotten-results.md) notice a change of voters or of era, and here there was neither.

## Fix

A node notes, in `store/results`, each copy that the ledger names as a result. From then on that copy goes only if the ledger names other holders or another result, or says that it was deleted. Deleting leaves a key to say so.

That at first left out a result which was too new for the collector to have seen it, a matter of seconds. So a result's holders now note it as it arrives, in `store/ending`, before the ledger can name it.
Such a copy stays if the ledger knows nothing of its job. It goes if the ledger says that the job has ended without it, since the job may have been cancelled while it was on its way.

Five disks that go back together are beyond [the failure model](../../docs/failure-model.md), and what was on them alone is gone: the job's record, and a result of up to 2 KiB. No rule can bring that back.
What the rules ensure is that the other nodes destroy nothing more.

## Test

`AfterARecovery.AResultStaysThoughTheLedgerWentBackUnannounced`, and `WithAResultOnItsWay`.

Three older tests there had deleted a job by removing its keys, which is now just how a lost one looks. They call `delete_job`, and ask for the same.
`JobLifecycle.AJobEndsOnceAndThenNeedsOnlyItsResult` asked that deleting leaves no key, and now that it leaves exactly that empty one.

## Cost

Two small files for each copy of a result, one of them synced before the job ends. One empty key, for good, for each deleted job whose result was, or would have been, too large for the ledger itself.

## What is left, and why no rule can cure it

A job's record, a token, a revocation and a result of up to 2 KiB are on the five voters alone. If all five disks go back, no byte of them is left anywhere, so no rule can bring them back. More copies would only raise the number five.

Nor can the ledger be sure to notice, and so to wait instead of denying them. Take two histories that are the same up to a moment *t*.

1. The power fails at *t*. Later, all nodes boot.
2. The voters' disks are backed up at *t*. A change is confirmed, which no other node takes part in. The power fails, those disks are restored, and all nodes boot.

Every node has the same disk in both, and a power cut can last any time. The first must restart, so the second does too.
Where another node has stored a later roster, a restart does notice, and waits for the operator. Storing one more often would widen that, but would bring no record back: the only way on is `harrow recover`, from the same old logs.
`RestartTest.ButAWriteIsLostIfAllFiveDisksGoBackTogether` expects this failure.

## With the archive

The first paragraph under "What is left" no longer holds: those records are also in [the archive](../decisions/archive.md), and each node puts back what the ledger lacks as soon as it has registered.
`test_voters_that_are_all_restored_from_backups_get_the_rest_from_the_others` gets a later job, a deletion and a revocation back with no command.

That opened a race, found by reading: the holders of a lost, unfinished job's network took it for garbage, perhaps before another node had put the job back. So the collector notes each job that it sees unfinished, in `store/accepted`,
and keeps its files while the ledger knows nothing of it. The note is not synced, and a job is first seen after 2 s or more, so one that was accepted just before the power cut can still come back without its network. It then pauses, and says so.

The proof still holds for the time before a holder has booted, when the ledger denies what it has lost; and for a cluster of only five whose whole disks are restored.

## Since format 9

A node [notices that its folder is a copy](../decisions/copied-folders.md), so what is left above takes block snapshots, or a copy of the whole cluster.

The collector's guard and its tests have since been replaced: [a file goes only on a record](../decisions/collecting-on-records.md).
