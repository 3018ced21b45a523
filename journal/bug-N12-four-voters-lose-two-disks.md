# N12. Four voters that lost two disks waited for the operator (partly open)

## How it showed

The seeded search of the voters' rules reached it, and had to call the operator's recovery there. docs/ledger.md already listed it among the reasons to wait.

## Cause

A node that succeeds its own member must have that one removed first, which leaves four voters for a moment. If two of those then lose their disks, the other two hold every write
between them, but are no quorum. That takes three failures before a repair.

## Fix

Once all are frozen, the restart appends an entry of a new term to the newest log, and marks it as committed. That completes a promotion that was under way. If the voters are
still four, the entry removes one whose log is gone, and two of three are a quorum. The manager then grows the ledger as usual.

A member that catches up from before that entry passes through a set of three voters, in which two votes win. So only one such member may start behind.

Still open: both bad disks have a log, and a database that etcd cannot open. That looks like two sound disks whose etcd was killed, and removing one of those would leave writes on
two disks while two may still go bad.

## Test

`RestartTest.FourVotersRestartThoughTwoDisksAreEmpty`, `RestartRulesTest.OfFourVotersWithTwoBadDisksOneWhoseLogIsGoneIsRemoved` and `OfTwoLogsFromBeforeAForcedRemovalOnlyOneStartsBehind`.
The search now excuses only the open case, whose failure `RestartRulesTest.FourVotersDoNotRestartWithTwoDatabasesThatEtcdCannotOpen` expects.

## Cost

Until a fourth voter has joined, a write may be on only two disks; no job is taken meanwhile. One more call, and one more field in a log's summary.

## What was not chosen

Running a recovery unasked. Its new era would override the true ledger if these voters were retired ones ([L8](bug-L8-retired-voters-revive-an-old-ledger.md)).

## Checked independently of the code

A reading found no lost write and no second history with up to two bad disks. It left two remarks, neither yet tried on real nodes.

- A log that cannot be read for a passing reason, such as too many open files, counts as gone, so a sound voter can be removed. Two real losses of disks before a fourth voter has joined could then lose writes.
- It widens [L8's remainder](bug-L8-retired-voters-revive-an-old-ledger.md): two stale disks and two empty ones can now restart an old ledger, where three stale ones were needed.
