# V6. Every restart chose the same voter, whose etcd nobody could reach

Found by the review of `6b9627d`, independently of the code.

## How it showed

After a power cut, one voter's etcd ports were blocked. Four had perfect disks and links, yet the ledger stayed down.

## Cause

Exactly three members were started, always the same three, and the election needed all of them. Likewise only one node could ever begin a restart, though it might lack a link to one voter.

## Fix

The restart starts every voter that has its log, which copying the newest entries makes safe ([L2](L2-etcd-crash-during-restart.md)). Any quorum of them can elect a leader. If a restart is due and
nothing happens, one more voter takes it up every 3 s.

## Test

`RestartTest.EveryVoterResumesFromItsOwnDisk`, and `RestartRulesTest.StartsEveryVoterOnceThreeHaveTheNewestLog`.

## Cost

None beyond L2's. Two voters no longer have to join afresh after each power cut.

Checked independently of the code: `EveryVoterResumesFromItsOwnDisk` fails if only three are started. The turns caused [N13](N13-voters-interrupt-a-long-copy.md).
