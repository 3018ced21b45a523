# N890. `harrow recover` could take down another cluster's ledger, and `harrow doctor` passed a dead one

Found by a tester.

## How it showed

Two clusters shared their certificates, and a founder of the first had been moved to the second, as the guide says. After a power cut the operator ran `recover --config` with the first one's file.
It froze the second's healthy voters and told them the first's roster, which left that ledger down for good. Or it recovered the wrong cluster, or said that there was a quorum. The doctor reported the other cluster's health.

## Cause

Neither command named a cluster in its calls, and a node serves such a caller. The survey followed the moved host's roster, and compared the eras and logs of two ledgers.

## Fix

Both settle on one cluster first, and name it in every call, so that the nodes of any other decline. It is that of the file's `data`, or else the one that a new node with this file would join.
`recover` refuses if the file fits none or two, or if plain addresses are of two clusters. If no folder names its cluster, the logs do.

The calls of the store and of the scheduler named no cluster either. A host that is moved without a drain is still listed until its lease ends, and could have been given a copy or a place in a gang.
That was found by reading, and not seen. Now every request between nodes names its cluster, and is declined by a node of another.

## Test

`test_recover_and_the_doctor_do_not_take_another_clusters_ledger_for_theirs` and `test_a_nodes_store_serves_no_node_of_another_cluster`. `RestartTest.FoldersThatDoNotNameTheirClusterCanBeRecovered` guards what worked before.

## Cost

One more round of calls where no `data` can be read, and one header in each request between nodes. No record or message changes.
A caller that names no cluster is still served, as a rolling upgrade needs. So `recover` must be run with the new program.
If it is given plain addresses, and only a moved host among them answers, it takes that host's cluster as the one that is meant, but no longer mixes the two.
