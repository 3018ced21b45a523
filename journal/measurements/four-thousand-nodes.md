# 4,096 nodes

## The questions

One machine of 32 cores ran [a gang of 1,024](../decisions/wide-gangs.md) with 20,000 of its 32,768 process ids, so it cannot hold 4,096 nodes. Nor can it lose power in part.

1. Do 4,096 nodes run eight nights at once, with a status under 200 ms at the 99th percentile, and each voter's etcd under one core?
2. When a rack loses power, and with it what was not synced, is anything lost, and do jobs compute again within 60 s?

Eight machines of 8 cores and 32 GiB are the fewest whose memory covers the caps of 512 nodes each. A ninth runs the clients.

**The question that those left.** Five of the eight had a voter, whose packets waited behind the tensors of 32 computing nodes, and the ledger collapsed. Does it hold where the voters' hosts can be spared,
as in any cluster of 4,096 hosts? That takes five machines for the voters. A machine's link carries the same whatever its cores, so the same 64 cores become 32 machines of 128 nodes.

**And then.** The ledger held, but 16 nodes computed on each core, and their link tests took more time than their arithmetic. With both mended, do the nights end? The machines get 4 cores, of which the nodes are told
of 2, since the tunnels that are their links take the rest.

**And then.** They ended rightly, but a status took 563 ms, and followers passed one core. Do witnesses that are asked at once, and renewals sent straight to the leader, mend that? Do the leases then outlast the leader's death?

**And last.** When the leader went silent, 35 leases ended. Is that mended? Idle nodes will do, so eight machines hold them.
