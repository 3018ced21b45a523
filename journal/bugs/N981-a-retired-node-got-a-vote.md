# N981. A node that was safe to stop got a vote again, and the ledger then waited for it

Found by a tester.

## How it showed

One of six nodes was drained and called safe to stop. The cluster was shut down host by host, that node last, and the other five were booted. They answered 503, "missing" the sixth, until it returned or `harrow recover` was run.
The same happened if a voter crashed before the drained node was stopped, and the power then failed.

## Cause

If a voter failed and no other node was spare, a drained one succeeded it, as better than none. Nobody told the operator that it was no longer safe to stop. A restart of the ledger must hear every voter.

## Fix

A drained node that has no vote gets none, just as it gets no copy or shard. The exception is a ledger of under four voters, as after `recover`, which could not even undo the drain.

## Test

`test_nor_need_one_beside_which_a_voter_has_died`, and `MembershipRulesTest.ANodeThatIsBeingDrainedTakesNoTurn` with the two after it.
That test used to demand the wrong move at its end. It now demands that the drained node is passed over, and that an undrained one makes the same three moves. That change was checked independently of the code, and is stricter.

## Cost

If a voter fails for good and only drained nodes are spare, the ledger survives one more failure and not two, as in a cluster of five. Undo a drain then.
