# N761. One disk, restored to when it was the only voter, took over the cluster

Found by a tester.

## How it showed

A node's folder was backed up just after `harrow recover`, or while it was the only founder. The cluster grew to seven nodes and finished a job. After a power cut that one folder was restored.
All seven nodes then denied the job and a valid token for good, and `harrow recover` said that the ledger had a quorum.

## Cause

The restored log named one voter and its roster no other node, so it restarted without asking anybody. The true voters took any member that served in their era for their own quorum, and waited.
Every node took the roster that it read from that member in place of its own, and then needed only one witness.

## Fix

A ledger that has had four voters never has fewer, and one that has fewer confirms no write. So within an era, a roster of four voters supersedes any of fewer (`Roster::supersedes`).

- No node gives up a roster for one that it supersedes, or joins a ledger that has such a one. So clients get 503, and not that ledger's answers.
- A node that cannot reach its ledger tells its roster to those that are behind in this way. A node stops its member if a linearizable read through it shows a superseded roster.
- A restart and a recovery treat a log of fewer than four voters as a bad disk once such a roster is known. It may have entries of a later term than the true logs, and would otherwise pass for the newest.
- A recovered ledger that fewer than four nodes answer for waits 20 s before it restarts, so that nodes which boot a little later tell it first.
- That left the restored node answering as of its backup while the others stayed off. So a node that starts with a roster of under four voters now says nothing of jobs or users, and takes no user's token, until that ledger has grown
  or an operator has recovered it (`LedgerService::require_present`). It answers 503, with the reason. The administrator can still list its nodes.

## Test

`RestartTest.ADiskRestoredToWhenItVotedAloneGivesWayThoughItHasRestartedByItself`, `RestartRulesTest.ALogFromBeforeTheLedgerGrewIsNeitherStartedNorCopiedNorRecovered`,
`ARecoveredVoterThatIsAloneGivesOtherNodesTimeToBoot`, `RosterKeeper`, and `test_a_lone_voter_that_is_restored_from_a_backup_denies_nothing`.

## Cost

If a recovered ledger restarts before it has four voters, its results cannot be fetched until it has. That takes four nodes, which may share a host. A voter that missed the fourth promotion just before a power cut counts as a bad disk, so with two more the ledger waits for the operator.

## What is left, and why no rule can cure it

Nodes on empty disks may join the restored one while all that know better are off. So may voters that were given up before the backup, as a tester showed; the others then join that ledger too, and keep their logs. They serve its records, and with three of them it grows, and confirms changes. Take two histories that are the same up to the backup.

1. The power fails. The lone voter boots, and new nodes are started, so that it can grow.
2. The ledger grows on other nodes, and takes jobs. The power fails, the lone voter's disk is restored, and it boots. The same new nodes are started.

The nodes that are on have the same disks and get the same messages in both. The first is how a cluster is founded or recovered, and must go on, so the second does too, as in [L8](L8-retired-voters-revive-an-old-ledger.md).
`RestartRulesTest.ButItDoesNotWaitForGoodForNodesThatItNeverHeardOf` expects this failure.

## With the archive

The restored voter still grows a ledger of its own on new nodes. But when the others boot and join it, they put back what it lacks ([the archive](../decisions/archive.md)).

On seven real nodes and three new ones: at e27441a8 all ten denied a finished job 75 s after the others had booted. Now all served it after 5 s. One run each. Until those nodes boot, it is denied as before.

## Since format 9

A node [notices that its folder is a copy](../decisions/copied-folders.md), so what is left above takes block snapshots, or a copy of the whole cluster.
