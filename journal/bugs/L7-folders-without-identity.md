# L7. Folders had no identity, so the collector erased sound results

Found by the review of `6b9627d`, independently of the code.

## How it showed
Hosts came back under new names, and 40 of 40 results were erased. A retired founder's host served in another cluster with the same secret. At the first cluster's
next start all its nodes joined that one, and erased 5 of 5.

## Cause
Nothing in a folder said whose it was. Nodes took any newer roster, and any etcd member that had the secret. The collector removed a copy that the ledger did not list
under this node's id, without asking whether the listed holders had theirs.

## Fix
- A folder records its node's id. Under another, the node exits with code 2 before it writes anything there.
- It also records etcd's id of the ledger (`ledger/cluster_stamp.h`). A voter learns that from its own member, and other nodes from their peers, before they first use the
  ledger. Nodes refuse calls about the ledger from another cluster, so to a restart such a node looks absent. Every answer from etcd is compared with the stamp, and a write
  goes only to a member that has lately answered with it.
- A surplus copy of a result goes only once all three listed holders have confirmed theirs.

A node among strangers stays up and says why it does not serve. It does not exit, since its own cluster may merely be down while its founders' hosts serve another.

At first a node without a stamp ignored the rosters that it was told. A wiped founder then stayed lost once no other founder was left, which `VoterTest` showed. It now asks
that roster's leader for its cluster.

## Test
`tests/test_identity.py`, `ClusterStamp`, and `Care.ASurplusCopyOfAResultStaysUntilItsHoldersHaveConfirmedTheirs`.

## Cost
Two files in the folder, one call and one header. A new node registers up to half a second later. The first write after a failover costs a read more. A renamed host must
be given its old `--id`. If all voters are founded afresh, the other nodes' folders must be emptied too. A folder of format 4 is refused untouched, as before.
A new node whose founders have nearly all gone on to one other cluster joins that one, unless `--contacts` names a node of its own; it has nothing to lose yet.

Checked independently of the code: on eight real nodes, no copy was erased when five emptied founders founded a new ledger, nor when only their ledgers had been removed. A folder
under another's id was refused; swapped folders served under their own ids. A node at a new address, an emptied one under its old name, and all nodes after `harrow recover` came back.

The first form of this fix kept a node of another format waiting for ever: it could not learn its cluster from nodes that refuse its calls, so it never read the ledger's format.
`test_a_node_of_another_format_is_turned_away_and_leaves_no_trace` found that. Such a node now reads that one key from those nodes' ledger, and exits with code 2 as before.
