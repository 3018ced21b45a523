# F15. A gang broke again and again with no fault

Also closes [N912](N912-a-slow-night-on-one-machine.md). There were two candidates for the cause. Each was brought about by `tests/faults/crowded_host.py`, and each is real.
All figures are single runs, on five cores of a machine that was shared.

## A slow disk that all share

The disk is ext4 on a loop device over `nbdkit`'s rate filter, so that it has one real queue, which the kernel's own write-back shares. Delaying system calls would not show that.
A gang of 96, among 100 nodes, saves 1 GiB to a disk of 30 MB/s.

| | checkpoints that counted | members' failed saves | slowest write and status |
|---|---|---|---|
| `e27441a8`, in 135 s | 0 | 130 | 123 s: the ledger lost its quorum |
| members and holders take turns; ended after 79 s | 0 | 8 | 33 s |
| **and spills wait too,** in 131 s | 1, in 53 s | 0 | 1.6 s |

The shards are 1.43 GB, so the disk's limit is 48 s.

**Two queues, of one class.** Holders alone taking turns would protect the ledger, but senders would take the wait for silence, send second copies, and give up. Senders alone taking turns would leave 2 s of writes ahead of each of etcd's.
So members queue for about 2 s of the disk, and holders for 50 ms. No timeout changed. Each window follows from Little's law: the bytes that were under way, over the time that a turn took.

| option, only reasoned about | why not |
|---|---|
| A rate from the survey | It is minutes old, and knows nothing of other writers. |
| A token bucket in shared memory | Hundreds would reserve a minute ahead, at a rate that is then found wrong. A window clocks itself. |
| File locks as slots | A paused process would hold one for good. |
| The coordinator hands out turns | It knows only its own job, and hears a member every 2 s. |
| I/O priorities | They need a scheduler that heeds them, and do not pass a virtual disk's queue. |

**A wrong guess: spills are never synced, so they cost the disk nothing.** The ledger stalled 25 s into the job, though dirty pages expired only after 600 s there. Probably Linux gives a slow device only a small share of its dirty memory.
So on a disk of under 250 MB/s a member that had to queue does not spill, and its gang waits for the sending. Spilling in turns would write 2.33 times the capture for 1.33, and put 96 spills ahead of each shard.
A member still spills, in turns, if it did not have to queue, or once its own sending has taken 4 s. So a paused holder cannot hold a gang for long.

A gang that waits adds no unsaved work, so that time is added to the interval. Otherwise a save that outlasts the interval would be followed at once by the next, with one phase between.
It is also added to the 45 s after which the one member that all wait for is dropped, since the last in the queue is just that.

### Inputs, sums and results

Those were at first not paced. `crowded_host --nodes 7 --files 128 --disk-rate 25` runs one job with an input of 128 MiB beside one with a result of that size. Single runs, on two cores of a busy machine:

| | seconds | slowest write to the ledger | gangs broken |
|---|---|---|---|
| not paced | 126 | 27 s, and six leases ended | 2 |
| in turns, when a file is synced | 171 | 68 s | 3 |
| and each MiB whose end a write passes | 132 | 15 s | 2 |
| or all of a file's dirty pages, after each MiB written (the cores also had other work) | 215 | 17 s | 3 |
| the same, counting only writes of 8 KiB and more | 147 | 23 s | 2 |
| **or each MiB of a file that is written in order** | 92 | 6 s | 0 |

Pacing only the sync probably lost because a holder is silent meanwhile, which brings rival copies, and because the kernel still writes back all that is never synced. Pacing a copy as it arrives slows its sender, who sees it advance.
The three middle rules also caught the scattered writes of a result. A trace of the fourth showed the disk then taking 5 MB of new data a second, for 23 in order, with stalls of 5 to 8 s.

The rule is in `File::write`, so it covers uploads, downloads, sums, snapshots and spills, whose own pacing it replaces. It does nothing once the queue has seen the disk take 250 MB/s.
Time that the writer waited for a core cannot narrow the window, or a crowded host's fast disk would be taken for a slow one.

Further runs, with 64 MiB on a machine at a load of 100 to 200, showed two more causes. A result was assembled slice by slice, in up to 16 passes over its file, which is probably why one write then took 32 s.
Its tiles now go in the result's order. And several nodes that read their copies back filled the disk's queue with 10 to 28 requests. In eight runs with only writes paced no lease ended,
but the slowest issue of a token, which also writes to the archive, took 6 to 27 s. In one of them the node that added up the sums was twice left out for its slow disk.
Tried independently of the code, nine nodes with files of 40 MiB on a disk of 15 MB/s broke no gang, but the ledger was once out of reach.

### Reads

A copy is read back from the disk before it is confirmed, and the kernel reads 2.5 MiB ahead for each reader. Now a read that reaches a new MiB of a large file asks whether that is cached, with `RWF_NOWAIT`.
If it is not, the file's readahead is turned off, and that one MiB is fetched in a turn of the writers' queue. Nothing changes on a file system without that flag, or on a disk whose writes have shown it to be quick.
So after a reboot, a quick disk too reads only 2 MiB at a time until something large is written. A review made independently of the code found that. What it costs a restore was not measured.

| `--nodes 7 --files 64 --disk-rate 25`, on four busy cores | runs | seconds | slowest issue of a token, s | runs with a broken gang or an outage |
|---|---|---|---|---|
| only writes paced | 2 | 60, 100 | 13, 37 | 1 |
| **reads too** | 13 | 49 to 76 | 2.3 to 5.5 | 0 |

A file that is sent without TLS goes through `sendfile`, which at first passed this rule by. It now sends at most a MiB a call, and fetches that in the same way (`Http.EachPartOfAFileThatIsSentIsReadInItsTurn`).

Reads do not move the queue's window, since a disk may read far faster than it writes. Only turning the readahead off was not built: each small read would then wait for the disk, and many readers would still fill its queue.

## A starved host

A gang of 480, among 500 nodes on five cores, broke 7 times in 124 s at `e27441a8`, each time before its first step. Up to 231 members "were asked to join 10 s ago".
The first to join each dial hundreds of links, and the others get no processor.

The failure model already says that nodes fail in ones and twos, or by hosts. So when more than two members of one host are late while others there report, they get the grace that a member has whose peers hear it.
Leases still end, so three nodes that are really paused are found in 10 s, and one or two in 5 s, as before.

With that rule alone the gang of 480 formed and computed, but still broke twice in 122 s. Once the coordinator's own node failed a test of its links, and once 179 members went unheard for 30 s.
Both point at the coordinator: its threads had no more of a processor than each of the hundreds that were linking. So calls and reports now have niceness 11, and a gang's links and transfers keep 15.

**That gang is still not safe on so few cores.** In one run with both cures nobody was dropped for silence, but the gang broke three times in 95 s while it formed: twice on links that were not made in time, and once on a reset connection.
Those cores were far busier than before, since planning took 11.7 s for 2.8. So the run neither shows nor refutes a gain from the niceness. Next, make links only when they are used, or let the coordinator, which sees the whole gang, decide when forming has failed.

## On 32 quiet cores

With the queues and the rule for late members, a full night, three small ones and `bench/run timeline --small --full-cluster` each gave 40 right answers, and no gang broke but by a kill. The last has lattices of D=4, and all but the widest job arrive together after 12 s. No night was run with `--at-once`.

## Growth

When the queue emptied, the allocator let a wide job grow from its fewest nodes to its plan's. For the night's largest that is from 128 to as many as 456, on cores that 64 keep busy. That costs a save and a restore of 4 GiB, and a mesh of 100,000 links.
A running gang now grows only up to the host's busy limit. The coordinator also took every member to save 200 MB/s, so that such a save seemed to cost a tenth of a second. It now assumes at most 800 MB/s a host, until it has measured.

## Tests

`tests/faults/test_crowded_host.py`, `DiskTurns.*`, `Coordinator.ManyLateMembersOfAHostThatStillReportsAreTakenForStarved` and `Allocate.ARunningGangDoesNotGrowBeyondTheProcessors`.

## Left

- A file that is written out of order, as a transposed result is, is paced only when it is synced. The kernel may write it back before that, all at once.
- Nodes in containers with separate `/dev/shm`, or on two partitions of one disk, have separate queues. So, 63 times in 64, have two clusters, since a paused saver of one held up the other for up to 4 s.
- On a starved host a healthy member can be taken for a straggler, once by a factor of 26. Its gang then saves and regroups for nothing, though it does not break. That may be why one gang of 256 on five cores had not ended after five minutes; its logs were not kept.
- The queue is first come, first served, so a small job's save waits behind a wide gang's.

## Tests whose jobs became too short

With the faster engine a run of `strip(10, 100)` took 2.6 s, and twice ended before its first save did, on a busy host. Pacing could not be shown to be the cause: side by side, `e27441a8` saved 16 and 8 checkpoints in 12 s, and the paced code 9, 8 and 9.
So the tests that wait for a checkpoint of a job that they do not hold still now have lattices 2 to 2.5 times as long, and the same assertions. They are in `test_hangs`, `test_memory_bound`, `test_uneven_nodes`, `test_care` and `test_small_disks`.

Checked independently of the change, the longer jobs are as strict where the checkpoint only sets up the fault. In `test_small_disks.py` saving is the verdict, so that job keeps its old length.
They are longer by more than the engine's gain, so a first save that is up to twice as slow would now go unnoticed. Whether pacing slows small saves is still open.
