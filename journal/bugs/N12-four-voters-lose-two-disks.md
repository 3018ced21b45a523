# N12. Four voters that lost two disks waited for the operator

Found by a developer, while fixing or checking other bugs.

## How it showed

The seeded search of the voters' rules reached it, and had to call the operator's recovery there. docs/ledger.md already listed it among the reasons to wait.

## Cause

A node that succeeds its own member must have that one removed first, which leaves four voters for a moment. If two of those then lose their disks, the other two hold every write
between them, but are no quorum. That takes three failures before a repair.

## Fix

Once all are frozen, one of the two is given an empty log under its old id. That is a disk rolled back to the start, which a restart already allows for: it votes for a whole log, and the leader sends it the rest.
There are still four voters, so every write is on three disks. If a change of members was under way, an entry of a new term first commits it.

If both have a log, and a database that etcd cannot open, they look like two sound disks whose etcd was killed. So the newest log is first copied to the other three voters, and only then is the fourth set aside.

A member that replays a young ledger's log passes through its first set of voters. So after a founding by fewer than four, fewer others may start behind it.

## Test

`RestartTest.FourVotersRestartThoughTwoDisksAreEmpty`, `FourVotersRestartThoughEtcdCanOpenNeitherOfTwoDatabases` and `FourVotersRestartThoughTheOneWithAnEmptyDiskWasBypassed`; three rules in `RestartRulesTest`.
The three also pass with etcd 3.5.16, and with a snapshot every five entries.
The search no longer excuses any case in which all nodes are back, and checks that no entry commits on fewer than three disks.

## Cost

Two more calls. Harrow writes the first three records of an etcd log. The old data stays in `member/set-aside/` until the operator deletes it.

## An attempt that failed

The first fix removed a voter whose log was gone, and went on with two of three. See [N120](N120-writes-on-two-disks.md).

## What was not chosen

Running a recovery unasked. Its new era would override the true ledger if these voters were retired ones ([L8](L8-retired-voters-revive-an-old-ledger.md)).
