# Z60. A restored lone voter can break the true members' logs

Found by `RestartTest.ADiskRestoredToWhenItVotedAloneGivesWayThoughItHasRestartedByItself`, in a trial with its folders in memory, on busy cores. It is a gap in the fix of [N761](N761-restored-lone-voter-takes-over.md).

## How it showed

One disk is rolled back, as by a block snapshot, to when it was the ledger's only voter. It restarts alone, and then the six other nodes boot.

| seconds after they boot | |
|---|---|
| 0.2 | The restored voter adds a node that is no voter to its own ledger, as a learner. |
| 0.3 | It hears that it is superseded, and stops its member. |
| 1.3 | The four true voters serve. |
| 7 | Their etcd members panic with `failed to update; member unknown`, and do so again at each restart. |
| 12 | The nodes say that only one of four voters has a usable disk, and that an operator can run `harrow recover`. |

No node was seen to give a wrong answer. Whether `harrow recover` would have brought back every write was not tried.

## Likely cause

The unknown id in the panic is that learner's. The rest is inferred. Both ledgers have the same cluster id, so etcd takes the messages of one for the other's. The learner that only the restored ledger had added seems to have reached the true leader, and to have had it commit that member's attributes, which etcd cannot apply for a member that it does not know.

The learner's own log fits that. It tried to publish itself every 7 s for over a minute, and the panic came at its second try, 6 s after its node had reached the true ledger.
Nothing stopped it: the rule for a superseded member needed a read through that member, and etcd serves no read before it has published itself.

## Fix

A node remembers the roster with which its member joined. It stops the member as soon as it knows a roster that supersedes that one and lacks the member's id (`joined_in_vain`, tested as a pure function).
A learner can still publish in the moment before its node hears of the true ledger. Only a cluster id for each history would close that, and block snapshots copy the id.

## How often

Once, in about 25 runs of that test, of which a third were on the disk. `LocalMember.ALearnerIsStoppedOnceItsLedgerIsSuperseded` forces the case that the fix covers. No test forces the race that is left.
