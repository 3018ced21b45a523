# L8. Retired voters revived an old ledger, and the true one was deleted

Found by the review of `6b9627d`, independently of the code.

## How it showed

The five founders failed in three rounds, each repaired. After a power cut they booted first, started their old logs, and denied a finished job. The true voters then deleted theirs.

## Cause

The proof assumed that one of any five voters has a good disk. But nobody repairs a retired voter's disk, so their faults add up. And a node deleted its log for any ledger that served and did not list it.

## Fix

- A restart also asks the other nodes in the roster. It waits while five of them are silent, or while three are and any disk has plainly lost something. Three or four it otherwise gives 20 s.
  The manager writes the roster as soon as more
  nodes have joined, and voters read it twice a second, so those lists are fresh.
- The ledger keeps a key for every member that it has had. A node gives up its log only for a ledger that has its member's key, and has removed that member.

## Test

`RestartTest.RetiredVotersWaitForTheNodesThatMayHaveReplacedThem`, `RetiredVotersGiveThreeSuccessorsTimeToBoot`, `ALogIsNotGivenUpForALedgerThatNeverHadItsMember`, and their rules in `RestartRulesTest`.

## Cost

Availability. After a power cut the ledger waits while five of the up to 16 other nodes in the roster are missing, or three if a disk was lost. It says whom it waits for, and `harrow recover` overrules it.
With three or four missing it starts 20 s later. The ledger grows by one small key for each join.

## An attempt that fell short

The first fix stopped waiting once three other nodes had answered, but those may have been off while the voters changed. It also let one lost disk and three silent nodes pass, and did not wait at all for three or four.

## An attempt that was not kept

Waiting for good for three or four silent nodes cures the second case below, and was tried. On real processes, a cluster of eight whose five voters came back from a power cut with sound disks then stayed down, and asked for `harrow recover`; without the change it serves after 22 s.
Three tests of the rules that ask for that restart failed. So every such power cut would need the one command that is unsafe by nature, and in the bad history that command goes on from the same old logs. The first case would remain in any event.

## What is left, and why no rule can cure it

Take a cluster whose voters are A to E, and two histories that are the same up to a moment *t*.

1. The power fails at *t*. Later, A to E boot.
2. At *t*, A and B die. They are replaced, and then C, D and E are, one by one. The disks of those three are restored from backups made at *t*. The power fails, and A to E boot.

In both, each of the five reads the same bytes from its disk, gets the same messages from the other four, and none from anybody else. A power cut can last any time, so clocks tell nothing. Whatever the rule, they do the same in both.
No rule can prevent the second history either, since each of its replacements is promised. Nor does it help to record more, as all that was recorded after *t* is gone or switched off.

- If the successors joined after *t*, the first history is that of a cluster of five, all of which have returned. It must restart, so the second does too. The same holds with two of the five disks wiped in both.
- If the successors were known at *t*, the first history is a power cut with late nodes. Waiting is then safe, and is done wherever it may be. But a job must not wait long for three or four late holders
  ([L3](L3-checkpoint-of-absent-holders.md)), so with no other fault in sight the wait must end. Whatever its length, the successors can be later.

Checked independently of the code: the two histories are indeed alike, and the first case is a proof. The second is a choice, since waiting for good would be safe. The first is also wider than it says.
A roster names at most 16 nodes, and none that was off or being drained at *t*. Successors that it leaves out count as having joined later, though the named nodes that were on during the change speak for them.
On real processes, clusters of 5, 8 and 12 came back from power cuts with two voters wiped; those of 8 and 12 also with one wiped and another node dead, and with two other nodes dead. So did 12 after `down --keep-data`.
The waiting caused [N320](N320-ledger-waits-for-retired-nodes.md) and [N321](N321-ledger-waits-at-old-addresses.md).

In both cases the true logs are kept, and so are [the results](N126-revived-ledger-deletes-results.md). `RestartRulesTest.RetiredVotersDoNotWaitForSuccessorsThatTheyNeverHeardOf` and `NorForGoodForFewerThanFiveIfNoDiskShowsALoss` expect these failures.

## With the archive

[The archive](../decisions/archive.md) does not cure this. On ten real nodes, the five founders were drained, a job was finished and a token revoked, and the founders were restored from backups and booted first.
They denied both changes, and still did 75 s after their five successors had booted. The successors answered 503. It is the same at e27441a8.

A node puts its files back only into a ledger that it has joined, and the successors never join the revived one. Nor do they restart their own, since `has_quorum` takes any member that serves in their era for their quorum.

Left to try: count a serving member only if its ledger has the keys of the newest roster's members, and stop one that lacks them. It was not built, because a revived ledger that has since replaced a voter makes the test fail both ways,
and its logs may have the later term. Both need a rule for which history wins, and `voters/search.test.cc` to check it.

## Since format 9

A node [notices that its folder is a copy](../decisions/copied-folders.md), so what is left above takes block snapshots, or a copy of the whole cluster.
