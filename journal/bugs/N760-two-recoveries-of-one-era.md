# N760. A second recovery reused the era of an abandoned one, whose ledger later took over

Found by a tester.

## How it showed

The survivor of a `harrow recover` was cut off while it tried its disk, and finished unheard. The operator switched it off and recovered again. After a later power cut the first survivor booted 5 s before the rest.
Every node then denied a finished job and accepted a revoked token, and one true voter deleted its log.

## Cause

A recovery took the newest era that it saw, plus one, and only the survivor's disk recorded that. So two histories had one era, while every rule takes an era for one history.
Nor did anything stop a member that serves in an earlier era than its node knows of.

## Fix

- Every frozen node records the era on its disk before the survivor starts, and a recovery takes a later one than any that is recorded. That also holds when one command goes on to the next survivor.
- Two recoveries may have no node in common. So an era is also no less than the operator's time in seconds.
- A node stops its member as soon as it knows a roster of a later era, and joins no ledger of an earlier one. Nodes that cannot reach the ledger pass that roster on ([N761](N761-restored-lone-voter-takes-over.md)).

## Test

`RestartTest.TheLedgerOfAnAbandonedRecoveryGivesWayToTheNextRecoverys`, `RestartRulesTest.ARecoveryTakesALaterEraThanAnyThatWasClaimedWhateverTheClockSays`
and `LocalMember.RemembersAClaimedEraAndJoinsNoLedgerThatIsSuperseded`.

## Cost

One call, one field of a voter's report and one small file, within format 6. Eras are large numbers.

## An attempt that failed

If two recoveries share no node, and the clock of the second is behind the time of the first, the first still wins. No log is deleted then, unless both clocks showed the same second.

So a rule without clocks was tried: a recovered ledger that has grown does not give way to a later one that has not grown, and none of whose members it has. On real processes that kept the newer write, which is otherwise denied.
But it broke the second history below: the other nodes stopped the recovered member, and the only log that was left could not be used. Without the rule that cluster comes back. So it was not kept.

## What is left, and why no rule can cure it

Node A has the log from before any recovery. Recovery X is run at A alone, and recovery Y among other nodes. Y grows, and confirms changes. X has the later era. Then A boots, with three nodes that know Y but do not vote in it.

1. X came first, on a clock that was ahead, and was abandoned. Y's voters are merely late to boot.
2. Y came first, and its voters have been destroyed. The operator has run X on the only log that is left.

The nodes that are on have the same disks and get the same messages in both; only the clocks could have told the order. In the second, X must grow and confirm changes, since `harrow recover` is the way out. So it does in the first too.
When Y's voters then boot, both ledgers have confirmed changes, and one must lose them. A rule could only favour some orders of booting. Recording each era's parent would not help, as both have the same one.
`RestartRulesTest.ButNotIfTwoRecoveriesShareNoNodeAndTheClockHasGoneBack` expects this failure.

## With the archive

The first recovery's ledger still wins, but the nodes that join it put back all that the other had confirmed ([the archive](../decisions/archive.md)). Progress within jobs is lost.

On eight real nodes, with the second history above and Y's voters booting after all: at e27441a8 all eight denied Y's job and took its revoked token 75 s later. Now all were right 4 s after they were started.
One run each. While A is alone it still answers as of its old log.
