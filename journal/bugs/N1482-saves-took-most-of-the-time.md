# N1482. Saves took most of the time if the interval was shorter than they are

Found by the soak, on an overloaded host, and again by a run of all the tests on a slow disk. It is what [N920](N920-slow-saves-starved-the-job.md) left.

## How it showed

With `--checkpoint-seconds 0.7`, a job whose saves took 9 to 20 s was saving nearly all the time.
Later `test_members_with_a_hung_thread_are_left_out_until_it_goes_on` ran out of its 180 s. Its saves took 2 to 13 s, with an interval of 0.5 s, and it made about 100 steps between two.

## Causes

The test fails in the same way on ext4 over a loop device that writes 20 MB/s, one request at a time. Samples of the threads that waited for that disk showed `compute` in `sync_file_range`.

1. **The gang stood still for nearly the whole of each save.** Its pool had no room for the pinned pieces, so they were spilled. On a slow disk every write is at once written back, to protect the ledger. So a file that would be removed within seconds went to the disk too, in the same queue as the shards.
2. **The next save followed at once.** The rule for rests goes by how long the first member's save took, and saves of over 6 s rest for only a quarter of their time. The coordinator added the time for which a spill was refused, but not the time that it took.
3. **The other tests kept that disk full.** See below.

## Fixes

- A capture of up to 128 MiB is spilled only to the page cache, within 256 MiB for a host's nodes (`store::CachedFiles`). It never reaches the disk, and the gang computes on.
- A member that a save has stopped puts the next one off until it has worked nine times as long (`work_owed`). Any member can, so the slowest counts. The limit is 7 s, and half of the work done so far, since a gang must not compute for 15 s beyond the interval without a checkpoint. So stops of up to 0.8 s take a tenth of the time, and one of 7 s half.
- A shard took four syncs: its own, and those of three folders. The two upper folders are now synced once for each checkpoint. For four members on seven nodes that is 70 syncs in place of 112, by count.

That test, with its job's node-seconds; one run each, on a busy host:

| disk | code | the job took | stopped for saves | computing | written |
|---|---|---|---|---|---|
| 20 MB/s, saves of 6.5 s | before | over 200 s, and the test failed | | | 3.1 GiB |
| | caching all but the first spill | 82 s | 81 | 109 | 1.1 GiB |
| | **after** | 108 s | 128 | 111 | 1.1 GiB |
| 10 MB/s, saves of over 20 s | before | 193 s | 406 | 100 | |

The three were not measured apart. What still stops the job is each gang's first save, and the last ones of a run.

## What failed

**Caching a gang's first spill too.** On a disk of 6 MB/s the job then ended after 65 s, and had never completed a checkpoint: its ranges ended before their saves did. So a gang was made to wait for its saves, as before, until one had succeeded.
That was not enough: at 20 MB/s a job with saves of 256 MiB then ended before its next one, in `test_joining_and_draining.py`. So the spill is cached only if the last save succeeded, and took at most half of the time that the range has left (`may_run_ahead_of_save`).
On the disk of 6 MB/s the ledger's five voters do not answer in 5 s, and the test fails with any code.

**A rest as long as the quicker of the last two saves,** timed by the gang's slowest member. Saves then took at most 52% of a long task. But a long product, on five nodes and one busy core, went unsaved for 20 s in two runs, against 12 and 16 s without.
That rule went by how long a save took. The new one goes by how long it stopped the work, which adds nothing to what is at risk.

## What the tests write

Each ran alone on a loop device, whose counters give these figures. `make test` starts the C++ tests and the first two files together with the test that failed.

| tests | MiB | flushes |
|---|---|---|
| `ledger_test` | 6,090 | 441,000 |
| `test_care.py`, nine of its tests | 9,000 | 16,600 |
| `test_uneven_nodes.py`, three of its tests | 6,380 | 6,900 |
| `store_test` | 970 | 2,000 |
| `node_test` | 660 | 6,200 |
| `test_long_operations.py` | 4,660 | 5,000 |
| `test_joining_and_draining.py`, at 20 MB/s | 4,700 | 8,500 |
| `test_large_members.py` | 1,280 | 2,000 |

The clusters of those five files now keep their folders in memory, if the machine has plenty (`tests/in_memory.py`). No limit or workload has changed, and all other clusters stay on the disk. `make test` also writes the build's 2 GiB back before the first test starts.

The C++ tests stay on the disk. `ledger_test` spreads its writes over a quarter of an hour, and its faults are about disks. In a trial with its folders in memory it met [a race](Z60-restored-lone-voter-breaks-true-members.md).

## Tests

`SavingTurns`, `DurableFolders` and `SavingPace.WorkThatSavesStopHasMostOfTheTimeUnlessThatLeavesMuchUnsaved` have the rules.

## Still open

A save that only competes for busy cores does not stop the work, and has the old rule. `SavingPace.SavesThatOutlastTheIntervalDoNotYetLeaveHalfOfTheTime` is expected to fail.
A large capture on a slow disk still stops its gang for most of its save. With an interval shorter than that, and saves of over 7 s, they take over half of the time.

## The tests of hangs no longer time a whole job

After those fixes, `test_members_with_a_hung_thread_are_left_out_until_it_goes_on` still missed its 180 s once, at a load of four times the cores. Its job resumed in time, and advanced steadily.
So that limit measured the machine. The tests of that file now wait for the answer as long as the job advances, and fail if it stands still for 60 s, which the old limit allowed.
They no longer notice a job that only crawls. The tests of `worker/saving_pace.h` cover that cause of crawling.
