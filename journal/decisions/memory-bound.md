# Is the memory bound a guarantee?

`src/plan/memory_bound.cc` adds up what the fullest member holds. The pool cannot exceed its part: it
is one mapping of that size, and running out is an error. The rest, the process and its other duties,
is an allowance, and only measuring can show that it holds. `tests/test_memory_bound.py` runs random
plans on seven real nodes, five of them voters, with a checkpoint every 0.1 s. It reads `/proc` every
10 ms, and the kernel's high-water mark afterwards, which sees a spike between two samples.

## The first run failed

On the sixth plan one node reached 43.4 MiB against a bound of 25.1, and six others stayed at 16. We
suspected the assembly of the result, and then planning. It was neither. The job had more than one task
and a gang of six, so the scheduler made the seventh node a gang of its own, which holds whole tensors.
Its bound was right; the job's status just gave no such figure.

| option | |
|---|---|
| never form a smaller gang beside a full one | Only reasoned about: a loan of 31 nodes for gangs of 16 would leave 15 idle. |
| report only the bound of the smallest gang | True, but twice what `strip` holds on 32 nodes (115 MiB against 58). |
| **report both** | `peak_node_bytes` for the plan's gang, and `min_nodes_peak_bytes` for any gang. |

The test now allows only the nodes that are left over to pass the first figure, and none the second.
At first it only counted them, which would have hidden one member of the full gang in 13 plans of 20. It
now also watches which nodes the full gangs have.

## How tight

With that, 240 random plans on gangs of 1 to 7, with one and with three threads, all held. Where we looked, a
full gang's nodes stayed about 3 MiB or more below the bound.

On the standard workloads the bound was 1.05 (`strip`), 1.14 (`fat`), 1.16 (`deep`), 1.17 (`compact`) and 1.47
(`slices`) times the peak; [the table](../../docs/planner.md) has the figures. The aim of 1.15 is thus missed
where the pool is small, by 0.4 and 0.8 MiB on `deep` and `compact`. Those figures are after the one saving that
was free: the executor keeps compiled runs only from slice to slice, so a job of one slice no longer counts
1 MiB for them.

The rest is the 8 MiB for the process, of which a plain node needs about half. We did not lower it. Making it
follow the cluster's size would meet the aim on 32 nodes, but a plan outlives the size that it was made for,
and a bound that fails when nodes join is no guarantee.

## Debian 13

There the test of random plans failed: a voter reached 15.5 MiB, against a bound of 14.7. An idle node of a cluster of seven holds 4.3 to 6.4 MiB,
where on Debian 12 it holds 3.4 to 5.3, and under a job the difference is 1 to 2 MiB. A walk of the heap found no single cause. Each of a node's
10 to 25 TLS connections to etcd is larger, each of its 28 threads touches 16 KiB more of its stack, and the libraries have 0.2 MiB more data.

Raising the 8 MiB for the process would have shrunk every pool on both systems. Raising it on one would have made nodes of a mixed cluster disagree about
what fits. So plans are unchanged, and a program that finds an OpenSSL newer than 3.0 adds 2 MiB to the bounds that it reports. Planning is not given
less for that. The smallest node, while it computed and planned for a crowd, reached 28.8 of its 32 MiB on Debian 13.

## Socket buffers

They are the kernel's, so they are outside the cap and the bound. The transport limits them, and the
plan reports that limit from the same function, `gang_socket_bytes`. It is a limit that we set, not a
figure that was measured here.
