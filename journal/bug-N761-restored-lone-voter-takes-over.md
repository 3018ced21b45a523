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

## Test

`RestartTest.ADiskRestoredToWhenItVotedAloneGivesWayThoughItHasRestartedByItself`, `RestartRulesTest.ALogFromBeforeTheLedgerGrewIsNeitherStartedNorCopiedNorRecovered`,
`ARecoveredVoterThatIsAloneGivesOtherNodesTimeToBoot`, and `RosterKeeper`.

## Cost

Reads come 20 s later when a recovered ledger of under four nodes restarts. A voter that missed the fourth promotion just before a power cut counts as a bad disk, so with two more the ledger waits for the operator.

## What is left

While no node that knows better has booted, the restored node answers reads as of its backup. It cannot tell that from a power cut of a cluster of one, as in [L8](bug-L8-retired-voters-revive-an-old-ledger.md).
It confirms no change and deletes no file, unless three new nodes on empty disks join it meanwhile. `RestartRulesTest.ButItDoesNotWaitForGoodForNodesThatItNeverHeardOf` expects this failure.
