# A restored lone voter can break the true members' logs (open)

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

## How often

Once, in about 25 runs of that test, of which a third were on the disk. No test forces it yet.
