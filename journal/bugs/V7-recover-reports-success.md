# V7. `harrow recover` reported success from a disk that never served

Found by the review of `6b9627d`, independently of the code.

## How it showed

It chose a database that etcd could not open, every time, and the new era then blocked the automatic restart. From a voter at a new address, or one that the roster omitted, the cluster stayed down too,
and a second try was refused.

## Cause

Success meant that the process had been started. The era was written, and the log changed, before that. And the survivor's node looked for the ledger where its roster said.

## Fix

- etcd is first tried on a copy, and the records are checked. If that fails, or the node dies, the disk and its era are put back. The next disk is then given the newest log, and tried.
- The survivor makes itself the first roster of the new era, and an older era's never replaces that. The command tells it to all nodes that answered.
- The command succeeds only when the manager has written a roster and a read is confirmed.

## Test

In `RestartTest`: `ARecoveryPassesOverADatabaseThatIsWrongAndKeepsTheWritesOfItsLog`, `ARecoveryThatFailsSaysSoAndTheVotersStillRestartByThemselves` and `AFormerVoterThatTheRosterOmitsCanRecoverTheLedger`.

## Cost

A recovery takes some seconds more, and room for a second copy of the ledger on the survivor's disk. Records beyond the first 20 s of checking are not checked.

## What was not chosen

At first the trial used the cluster's credentials. The first of these tests then lost 12 writes, which a trial had acknowledged before it was undone. It now has credentials of its own.
