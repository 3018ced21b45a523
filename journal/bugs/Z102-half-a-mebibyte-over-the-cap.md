# Z102. A node went half a MiB over its cap (open)

Seen once in [the closing soak](../measurements/the-closing-soak-of-format-9.md), with seed 69022. A node of 64 MiB reached 67,661,824 bytes of private memory, which is 0.8% too much.
The next highest peaks among the soak's 84 nodes were 99.7% and 98.2% of a cap.

The cause is not known, since the harness records only each node's peak, and not its time. That cluster ran symmetric jobs and samples, among others.
For its last seven minutes it had no ledger, and clients kept submitting. The node was one of two that had kept their disks, and it planned a job as the ledger went. The peak may have come then, or at any earlier time.

There is no test. A machine should have a few MiB to spare beyond the cap, as it must for etcd and the sockets' buffers.
