# What the fixes cost

**The small night and the small strip take about a third longer, and the night stalls more often.** Each bug's own file has its own costs; this page has the total, and what an operator must do.

## Time

`6b9627d` and `c831784` ran in alternation, with seed 70731, on a virtual machine of 32 cores that ran nothing else. The night took 76.7 and 73.9 s with the old code, and 97.1 s with the new. One run of the old and two of the new had not ended after 150 s, since a large checkpoint stalled the one disk ([N912](../bugs/N912-a-slow-night-on-one-machine.md)).

### At `39707e5`

`6b9627d` and `39707e5` ran in alternation, with seed 70731, on a virtual machine of 32 cores that ran nothing else. Its host was busy in the first run of each.

| seconds | `6b9627d` | `39707e5` |
|---|---|---|
| `night --small` | not ended after 280; 74.1; 78.1 | not ended after 280, twice; 207.1 |
| its median turnaround | 11.2; 10.6 | 14.2 |
| `strip --small` | 5.50; 5.15; 5.10 | 6.98; 7.16; 7.37 |

The strip takes 1.39 times as long. Every answer that came was right. The slow nights were explained later ([N912](../bugs/N912-a-slow-night-on-one-machine.md)): on another machine, four nights of that commit and the next took 75.4, 89.0, 91.3 and 70.3 s.

### At `fd5b193`

`6b9627d` and `fd5b193` ran in alternation, with seed 70731, on a virtual machine of 32 cores that ran nothing else. In the first run of `6b9627d` its host was busy.

| | `6b9627d` | `fd5b193` | ratio of medians |
|---|---|---|---|
| `night --small`, seconds | 134.5; 72.9; 83.2 | 96.8; 89.6; 108.7 | 1.16 |
| its median turnaround, seconds | 12.4; 8.5; 9.1 | 12.1; 12.4; 12.8 | 1.36 |
| its planning, summed over the jobs, seconds | 81.4; 63.2; 68.1 | 76.6; 79.3; 76.5 | 1.13 |
| its largest node, MiB of 64 | 62.3; 61.8; 62.2 | 58.1; 56.4; 55.3 | |
| `strip --small`, seconds | 5.68; 5.21; 4.93 | 6.81; 7.04; 6.87 | 1.32 |

Every answer was right, and no node passed its cap. The night's ratio lies within the old code's own spread. The strip's does not; its check is now in doubles ([N51](../bugs/N51-hidden-bias-of-short-sums.md)).
Each night ran on 512 nodes with three kills, so the new ones also tried [N640](../bugs/N640-two-damaged-voters-witness-each-other.md)'s third request at that size.

### An earlier timing

`6b9627d` and `3583129` ran in alternation, with seed 70731, on a virtual machine of 32 cores that ran nothing else. Its host was busy: the processors waited for it a sixth to a third of the time,
and the night took three times as long as [it has elsewhere](night-timed-again.md). So trust only the ratios, and those roughly. Some later fixes, N51's among them, are not in these figures.

| seconds | `6b9627d` | `3583129` |
|---|---|---|
| `night --small` | not ended when stopped after 150 s; 92.6; 85.8 | 104.0; 110.6; 115.9 |
| its planning, summed over the jobs | 62.6; 65.2 | 90.7; 97.9; 101.6 |
| its TFlop | 38.2; 38.6 | 39.5; 39.8; 44.3 |
| `strip --small` | not reached; 7.3; 7.7 | 5.0; 5.0; 5.3 |

No fix explains the quicker strip. The machine's own rate of zgemm varied by half between runs.

Every answer was right. **But the night reported itself as not `ok` in one of the old code's two finished runs, and in all three of the new code's.** With every answer right, the only other cause of that is a node above
its memory cap. Which nodes, and by how much, was not kept. One try to repeat it, beside other work, did not end in 170 s. The cause was found later: [N260](../bugs/N260-holes-in-the-heap.md).

## Formats and protocols

| change | what to do |
|---|---|
| The format is 6. Records, messages and the ledger's keys have changed, and a folder names its node and its cluster. | [Upgrade](../../docs/operations.md#upgrade) as for any other format. A folder of format 4 or 5 is refused untouched. |
| On a cluster without TLS, the library and the command verify a node before they send a token. | Upgrade clients with the cluster: a new client takes the token for invalid at a node of `6b9627d`. curl works as before. |
| Users' tokens are longer. | Issue them again, as after any change of format. |
| A folder is refused under another `--id`, or if another user owns it or its path. | Start the node with its old id, in a folder of its own. |
| After a power cut in a cluster of ten or more, the five voters alone no longer restart the ledger. | Start the other nodes too. |
| `harrow recover` keeps the old logs, in `member/set-aside`. | Remove them by hand once you no longer want them. |
| etcd has no quota. New jobs are refused once the ledger has 8 GiB. | Delete old jobs. |
| A user's results may take half of the disks that others leave. | Delete old results. |
| A key that is used again for another network is refused. Ids no longer tell the time. `GET /v1/jobs` has pages. | Clients of your own should send `Harrow-Call`, and follow `next`. |
| An answer of the ledger needs three voters, and each voter reads its own files every 30 s. | Give the voters' hosts about half as much processor time again for reads. |
| After `harrow recover`, nothing can be changed until four nodes vote. | Start at least four nodes. |
| A result that a restored ledger does not know stays on its disks. | Remove it by hand; the nodes' logs name it. |
| Quotas and drains are safe from late attempts only with `Harrow-Call`. | Clients of your own should send it with those too. |
| A client keeps to the cluster that first listed its nodes. | Connect again after a cluster is founded anew. Clients of your own should send `Harrow-Cluster`. |
| A recovery's era is at least the time of day. | Keep the clock right on the machine that runs `harrow recover`. |
| A job's name may not have the form of an id, and a job whose result fits fewer than three disks is refused. | Follow the refusal's advice. |
| Named jobs of `amplitudes` and `expectations` end in `(part)`. | To pick such a call up, repeat it with its `idempotency_key`. |
| A repair gives nothing to a drained node. | If only drained nodes have room, undo the drain. |
| A drained node gets no vote, unless there are under four voters. | If a voter fails and only drained nodes are spare, undo a drain. |
| Every request between nodes names its cluster. The format stays 6. | Nothing; but use the new `harrow recover`. |
| The configuration file is read as TOML. A `#` within quotes no longer cuts a value, and a setting that is given twice is refused. | Run `harrow doctor` first. If a node's `data` had a `#`, move its folder to the whole path. |
| `expectations` may ask its jobs for more accuracy. | Give a call of an earlier release a new key. |
| Inputs that were misread are now read rightly, or refused. | Follow the refusal's advice. |
