# N1401. Results were lost with the voters, and `recover` exited with 0

Found by an independent test of the core. The disks of the four nodes that do not vote were full, so five results went to three voters each. The voters were wiped. `harrow recover` named no loss, and the jobs said `done`, but their results got 503 for good.

**Cause.** A copy off the voters was only a preference of placement. And `recover` compared only the ledger's keys with the counts, and never asked whether a job's files exist.

**Fix.** That copy is a rule for inputs and results, wherever one is made or dropped. Sums can be computed again, and keep the preference.

| where | rule |
|---|---|
| Storing a file, also from a backup | If only voters have room in their budgets, another node takes it beyond its own (`store/transfer/off_voters.h`). It still leaves the file system's reserve. If none can, the job is refused or paused with that node's figures. |
| Repair | A file that only voters hold, as after its other holder got a vote, goes beyond a budget at the second try. |
| A drain or a notice | The last copy off the voters goes to no voter, with the exception below. Without that, an independent test held up a drain among seven nodes with one full disk. |
| Collection | A surplus copy stays while it is the only one off the voters. |
| `recover` | It asks the holders of every result, network and plan, names the jobs that have no copy, and exits with 1. At first it did not if three logs had survived, and an independent test then destroyed two voters and one other node. |

The voters still stand in for failures that the cluster must survive, as they do for the archive: all other nodes are at most two, or share a host or a rack, and are dead or have full file systems. Repair moves the copy when one is back.

Not chosen: refusing whatever only voters have a budget for. A cluster whose large budgets are the voters' could then finish no large job, and one of six nodes would be full when one disk is.
Evicting checkpoints was rejected on paper: they leave a reserve of the budget already, and would not help a disk that is full of results.

**Tests.** `test_inputs_and_results_outlast_the_voters_…` in `tests/test_archive.py`, `OffTheVoters.*`, `Moves.ADrainGivesTheLastCopy…` and `Care.ASurplusCopyStaysWhile…`.
For `recover`, `Archive.ARestoredJobWhoseResultWasOnlyOnTheVotersIsFoundOut` and `test_voters_go_on_alone_after_a_node_has_noted_that_and_recover_then_says_so`.

**Cost.** The nodes that do not vote may exceed their budgets, together by about half of what the voters hold. With equal budgets that happens only under eight nodes: one of six may hold 2.5 times its budget.
A file that only voters take costs a glance at the ledger, also in a cluster of five. A drain waits if the file systems of all other such nodes are full, and they are three or more that share no host or rack. `recover` makes one call for each 128 files, and takes 10 s more if one is lost.
