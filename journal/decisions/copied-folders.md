# A node notices that its folder is a copy

## The problem

Voters that were restored from backups started an old ledger, which denied newer jobs and revocations ([L8](../bugs/L8-retired-voters-revive-an-old-ledger.md), [N443](../bugs/N443-restored-ledger-erases-results.md), [N761](../bugs/N761-restored-lone-voter-takes-over.md), [D11](../bugs/D11-calls-and-second-ends.md)).
Each of those entries proves that no rule can cure it, since a restored disk has the same bytes as one after a power cut. The proofs are sound, but a file has more than its bytes: its birth time, which `cp`, `tar` and `rsync` cannot set.

## The design

`ledger/birthmark` holds its own birth time. If the two differ at a node's start, the folder is a copy, and stays one until its log is superseded or found fit.
A copied log is read for its entries, and otherwise counts as a wiped disk. With three such voters the ledger waits, and names `harrow recover`, which says what it risks and has the other nodes put back what they hold.

A copy of the whole cluster must open, though. It is told from restored voters by evidence: every node that the roster names answers, and every node that answers is a copy.

## Options

| option | why not |
|---|---|
| Record the folder's birth time once. | `cp -a backup/. data` and `rsync` keep the folder, and `cp` keeps every file that it overwrites. So the birthmark is a new file at each start, and every 30 s on a voter. |
| Record it inside `roster`. | That record is also sent between nodes, and changes too seldom for the case above. |
| Use the inode's number or its change time. | Numbers are reused at once on ext4, and `chown` moves the change time. |
| Open whenever all five voters are copies. | That is exactly N443. |
| Open when the roster's contacts are copies too. | This was the first plan. But contacts are live nodes, and voters stop last: a backup of a cluster that was shut down names only its five voters. So the roster got `others`, which names up to 16 nodes that are not drained, live or not. |
| Always ask the operator, with exemptions for `harrow up` and recorded releases. | It also closes the second case below. But each move of a cluster to new disks would need the one command that is unsafe by nature, and operators would learn to run it unread. The rule of evidence needs one exemption only: `harrow up` with under four nodes, which takes no job. |
| Keep a copied voter's log after it has been replaced. | A quorum has confirmed by then that it has all of that log, as for any voter that returns. |

## What is left

1. A block snapshot keeps birth times, and so does an original that was put aside with `mv` and is moved back. The old proofs hold for these, for file systems without birth times, for copies made before format 9, and for `ledger/member` restored without its birthmark.
2. If *every* node that the cluster had at the time of the copy is restored, that is a whole copy. Nodes that joined later give it away if they call within 20 s, since they then tell their later roster. If they are off, they put back what they hold when they boot.

## Cost

A whole copy starts 20 s later, once. It needs `harrow recover` if a node that its roster names is missing or empty, or if three voters' folders, but not all nodes', were moved to other file systems during one stop.
A voter writes and syncs one small file every 30 s, on the thread that scrubs its disk. The manager reads one more page with each roster.

## Tests

`BirthmarkTest`, `RestartFromCopies`, four cases in `RestartRulesTest`, `tests/test_copied_folders.py` and `test_a_copied_cluster_runs_in_its_own_folder`.
The older tests and the fault injector rolled disks back with `cp`, which would now be noticed, and so would test less. They remove the birthmark, and stand for block snapshots.
