# Where the night's time goes

**With one node to a host, machines computed for 6% of the night and waited for their gangs for 58%. Wide gangs were slower than narrow ones.**
The physical night took 115 s, eleven times what its own bytes need. [The changes that followed](../decisions/gangs-that-wait.md) made it 1.5 to 2.2 times as fast, which is still 4 to 7 times the limit.

## The questions

On one host the night's 512 nodes share 32 cores, and no byte crosses a link. So these need a machine for each node:

1. With one node to a host, how far is the night from the hardware's limit, and what do the machines wait for?
2. Do the gains since a5aaf695 hold there? Most were made in the kernels, which may no longer set the pace.
3. What gives way under four times the load?
4. Does a fix of the largest item gain at full size?

## The machines

**These are 499 small virtual machines, and not production's 512 large ones.** No more than 500 were to be had, and one held the client. Each has two cores of an AMD EPYC and 8 GiB.
Links are tunnels that run on those cores. They carry about 100 MB/s a machine, with round trips of 1.6 ms at best and 10 ms under load, and a link that has been idle is slow to start.
The machines share their processors with strangers: during the night the median one lost 3% of its time that way, and the worst over 50%. Each figure is from one run, and runs vary widely.

    harrow node ... --memory 6GiB --threads 2 --checkpoint-seconds 30 --rack RACK    # 16 racks, with TLS
    bench/run night --physical --at-once --address ... --time-table FILE

Three busy nodes were killed in each physical night, 6 to 8 s apart, unless a table says otherwise. Their timesheets went with them. Every answer of every run was right, to 3e-13 or better.

**The limit** is the largest of three times: the run's flops at the sum of all nodes' measured zgemm rates; its bytes at the sum of their measured all-to-all rates; and the same for the longest job, on the nodes that its plan can use.
It therefore depends on the plans. The flops alone need under a second, but no plan can use 499 machines without sending.

## The first table

The physical night at the commit "Keep a timesheet on each node, and make a table of where a run's time goes".

|  | seconds |
|---|---|
| **from the first submission to the last answer** | 115.3 |
| 60.2 TFlop at 96.45 TFlop/s | 0.6 |
| 599 GB at 55 GB/s | 10.8 |
| `quench-d3` alone, on the 496 nodes it can use | 1.7 |
| **the limit, which is the largest; the run took 10.7 times that** | 10.8 |

| phase | of | half had finished, s | 90% | the last |
|---|---|---|---|---|
| upload and unpacking | 43 machines | 5.8 | 10.4 | 50.1 |
| planning | 43 machines | 7.3 | 11.5 | 54.1 |
| storing and accepting | 40 jobs | 10.5 | 13.5 | 15.6 |
| queued | 40 jobs | 8.8 | 12.8 | 13.9 |
| first run | 496 machines | 69.8 | 78.1 | 78.7 |
| checks | 495 machines | 102.1 | 112.0 | 112.8 |
| answer | 40 jobs | 24.5 | 53.5 | 115.3 |
| **all work** | 496 machines | 102.4 | 112.8 | 114.9 |

| request | count | typical | slowest 1% |
|---|---|---|---|
| a submission, until it is accepted, s | 40 | 10.2 | 15.1 |
| a job, until its answer, s | 40 | 24.2 | 115.2 |
| a status, ms | 954 | 56.5 | 292.5 |

| up to the 90%, at 112.8 s | of 496 machines' time |
|---|---|
| waiting: for peers' data | 38.5% |
| waiting: no job | 22.8% |
| waiting: for the gang's votes | 20.0% |
| computing | 6.3% |
| sending: its messages have not all left | 5.8% |
| waiting: in a gang, for its next task | 2.2% |
| recovery: reading a checkpoint | 1.6% |
| waiting: for the plan and leaves | 1.4% |
| on disk: standing still for a checkpoint | 0.7% |
| waiting: a gang starts | 0.4% |
| planning | 0.1% |
| on disk: storing and adding sums | 0.0% |

| last jobs | accepted, s | first step | answered | TFlop, GB | gangs | computing | slowest member over the median | faults |
|---|---|---|---|---|---|---|---|---|
| `quench-d4-cylinder` | 11.4 | 9.4 | 115.3 | 3.2, 20 | 1, 9, 2, 50, 128, 92 | 3% | 10.2 | 0 |
| `quench-d3` | 5.9 | 5.8 | 105.0 | 10.9, 94 | 1, 29, 28, 9, 7, 18, 6, 13, 69, 169, 146, 256 | 8% | 33.2 | 0 |
| `ground-d3-cylinder` | 4.6 | 5.1 | 83.0 | 3.2, 56 | 1, 6, 8, 9, 12, 2, 21, 194, 256 | 5% | 10.2 | 0 |
| `potts-critical` | 12.1 | 11.1 | 53.8 | 1.2, 43 | 1, 38, 8, 7, 9, 71, 22 | 8% | 3.6 | 0 |
| `quench-d4` | 7.1 | 6.5 | 53.5 | 5.1, 17 | 1, 67 | 13% | 3.6 | 0 |

"Checks" are all runs after a plan's first. The late uploads and plans are those of jobs that were planned again.

### Why the last were last

- **More work.** The last three jobs were left in doubt by their first plan, and ran again under a second: five or six runs, where two are usual.
- **Gangs that were too wide.** As the cluster emptied they grew to 128 or 256 nodes. `quench-d4-cylinder` then ran at 21 GFlop/s on 128 nodes, where it had run at 36 on one.
- **Slow machines.** Within a wide gang, the members that waited least were mostly those whose processors were taken from them most.
- **A late start.** Jobs that came first took up to 177 nodes and kept them, while `quench-d4` had one node for 30 s. The last job was accepted after 16 s.

By the kernels' own counters, the mean machine was idle for 70 to 94% of each ten seconds. It spent 1 to 2% in user code, and 2 to 12% in the kernel.

## The other first runs

| night | nodes of | s | limit, s | half of the answers, s | 90% | computing | waiting for its gang | no job |
|---|---|---|---|---|---|---|---|---|
| physical, a5aaf695 | 6 GiB | 156.2 | 7.5 | 27.7 | 61.4 | | | |
| physical | 6 GiB | 115.3 | 10.8 | 24.5 | 53.5 | 6% | 58% | 23% |
| physical | 64 MiB | 83.0 | 13.7 | 23.5 | 53.3 | 11% | 50% | 21% |
| plain, with no kill | 6 GiB | 64.6 | 8.8 | 29.1 | 48.6 | 9% | 36% | 37% |

**Little of the gain since a5aaf695 held.** The median answer came 1.13 times as soon. The whole night's 1.35 is the luck of one job, which took seven runs at a5aaf695.

## After the changes

A second set of 499 machines measured half the flops and half the bytes a second, so compare only within a set. "Before" is the commit just before the changes, with the newest planner of its time.

| set | night | | s | limit, s | half of the answers, s | 90% | computing | waiting for its gang | no job |
|---|---|---|---|---|---|---|---|---|---|
| first | physical | before | 93.9 | 7.9 | 24.7 | 46.4 | 6% | 52% | 32% |
| first | physical | with meetings and cheaper recalls | **41.9** | 6.3 | 19.3 | 34.2 | 11% | 29% | 46% |
| second | physical | before, but with the faster client | 101.6 | 14.0 | 36.2 | 74.5 | 9% | 40% | 35% |
| second | physical | all changes | **69.6** | 15.9 | 30.4 | 50.9 | 9% | 34% | 37% |
| second | plain, with no kill | all changes | 72.5 | 17.3 | 34.6 | 64.6 | 13% | 30% | 38% |
| second | physical `--times 4`, with no kill | all changes | 101.0 | 32.2 | 44.4 | 73.9 | 17% | 28% | 32% |

The first pair differs only by those two changes. The last three rows also have later work on other parts, such as proved norms, and in the physical one only two gangs lost a member.
**Nothing gave way under four times the load:** 160 right answers, 5,700 an hour, and no gang broke. Its last job was accepted after 42 s, and the slowest 1% of status requests took 0.9 s.

The physical night with all changes, on the second set:

|  | seconds |
|---|---|
| **from the first submission to the last answer** | 69.6 |
| 39.6 TFlop at 45.70 TFlop/s | 0.9 |
| 284 GB at 31 GB/s | 9.1 |
| `quench-d4` alone, on the 2 nodes it can use | 15.9 |
| **the limit, which is the largest; the run took 4.4 times that** | 15.9 |

| phase | of | half had finished, s | 90% | the last |
|---|---|---|---|---|
| upload and unpacking | 40 machines | 5.8 | 8.3 | 13.1 |
| planning | 40 machines | 8.1 | 13.2 | 16.5 |
| storing and accepting | 40 jobs | 16.0 | 21.7 | 27.8 |
| queued | 39 jobs | 11.1 | 19.1 | 21.7 |
| first run | 461 machines | 46.9 | 54.2 | 60.2 |
| checks | 206 machines | 28.1 | 50.7 | 68.8 |
| answer | 40 jobs | 30.4 | 50.9 | 69.6 |
| **all work** | 496 machines | 47.6 | 54.3 | 68.9 |

| request | count | typical | slowest 1% |
|---|---|---|---|
| a submission, until it is accepted, s | 40 | 15.7 | 27.1 |
| a job, until its answer, s | 40 | 29.5 | 69.2 |
| a status, ms | 261 | 117.7 | 1361.2 |

| up to the 90%, at 54.3 s | of 496 machines' time |
|---|---|
| waiting: no job | 36.9% |
| waiting: for the gang's votes | 17.5% |
| waiting: for peers' data | 16.3% |
| sending: its messages have not all left | 9.4% |
| computing | 8.5% |
| recovery: reading a checkpoint | 5.9% |
| waiting: for the plan and leaves | 2.1% |
| waiting: in a gang, for its next task | 1.6% |
| waiting: a gang starts | 0.9% |
| on disk: standing still for a checkpoint | 0.5% |
| planning | 0.4% |
| on disk: storing and adding sums | 0.1% |

| last jobs | accepted, s | first step | answered | TFlop, GB | gangs | computing | slowest member over the median | faults |
|---|---|---|---|---|---|---|---|---|
| `quench-d4` | 9.4 | 8.9 | 69.6 | 2.9, 0 | 1 | 99% | 1.1 | 0 |
| `ground-d3` | 9.8 | 8.8 | 61.1 | 1.2, 0 | 1 | 96% | 1.6 | 0 |
| `quench-d3` | 21.2 | 17.3 | 55.0 | 2.2, 19 | 1, 64 | 13% | 3.7 | 0 |
| `overlap-d2` | 8.3 | 7.6 | 53.6 | 6.5, 68 | 64, 35, 62, 9, 28 | 16% | 4.1 | 0 |
| `ground-d2` | 9.0 | 7.4 | 50.9 | 2.9, 67 | 128, 98 | 9% | 7.8 | 0 |

The last two jobs each ran on single nodes, and computed all the time, while most machines had no job. The planner found no gang that it expected to be faster on these links.

### A lost rack

On the second set, with nodes of 64 MiB, `bench/run rack` ran 18 lattices of 12 × 70 in parts, each on 24 nodes. All 31 nodes of one rack were killed while seven still ran.
One job lost members. It was making steps from its checkpoint within 30 s, and counted two recoveries; the second is unexplained. All 18 answers were right to 2e-14, and all 30 stored results were intact.
The benchmark itself gave up, since eleven jobs had ended before the loss, so the answers were compared afterwards. Equal jobs on equal gangs took 46 to 130 s with no fault.

## What stands in the way of twice the limit

| what | the measurement |
|---|---|
| The night's start | The limit is 6 to 16 s, and the last job is accepted after 16 to 28 s. The client's one process, planning (up to 9 s for a job that runs for 5) and storing each take a part. The faster client hardly moved the last upload, so the client has another cost that was not found. |
| Late members | A gang goes at the pace of its latest member. Members still wait three times as long as they compute, and the slowest computes 3 to 8 times as slowly as the median. A gang keeps such a member, since all its members mostly wait. |
| Jobs that cannot spread | A D=4 lattice has hundreds of exchanges, and a meeting of 32 takes 10 to 40 ms. So it runs no faster on 32 nodes than on a few, and 40 jobs leave 37 to 46% of the machines' time without a job. |
| Regrouping | Reading checkpoints takes 2 to 6%. Under four times the load, one job had 13 sizes of gang. |

Much of this is the fault of these machines. Real hosts meet in well under a millisecond, and production's jobs last for hours. Neither was measured.

## On one host

The physical night at the commit "Write a network to a path again", with 512 nodes of 64 MiB on 32 virtual cores of a Xeon with AVX-512, and three kills. It is one run, and all 40 answers were right.

    bench/run night --physical --at-once --time-table FILE

Here a "machine" is a node. Gangs are fitted to the host's cores, so most nodes have no job, and the 9% of 509 that compute are more than the cores can serve.

|  | seconds |
|---|---|
| **from the first submission to the last answer** | 81.4 |
| 36.2 TFlop at 1.16 TFlop/s | 31.4 |
| 514 GB within one host | 0 |
| `overlap-d2` alone, on the 64 nodes it can use | 4.5 |
| **the limit, which is the largest; the run took 2.6 times that** | 31.4 |

| phase | of | half had finished, s | 90% | the last |
|---|---|---|---|---|
| upload and unpacking | 40 machines | 2.8 | 5.0 | 5.2 |
| planning | 40 machines | 5.2 | 9.7 | 13.7 |
| storing and accepting | 40 jobs | 5.6 | 9.9 | 14.1 |
| queued | 40 jobs | 12.5 | 26.9 | 33.5 |
| first run | 169 machines | 42.5 | 65.3 | 66.2 |
| checks | 135 machines | 75.7 | 81.2 | 81.2 |
| answer | 40 jobs | 22.0 | 71.5 | 81.4 |
| **all work** | 201 machines | 71.3 | 81.2 | 81.3 |

| request | count | typical | slowest 1% |
|---|---|---|---|
| a submission, until it is accepted, s | 40 | 5.3 | 14.0 |
| a job, until its answer, s | 40 | 21.7 | 81.2 |
| a status, ms | 1256 | 11.0 | 85.1 |

| up to the 90%, at 81.2 s | of 509 machines' time |
|---|---|
| waiting: no job | 80.8% |
| computing | 9.0% |
| sending: its messages have not all left | 6.1% |
| waiting: for the gang's votes | 2.9% |
| waiting: for peers' data | 0.4% |
| planning | 0.3% |
| waiting: for the plan and leaves | 0.2% |
| recovery: reading a checkpoint | 0.1% |
| waiting: a gang starts | 0.1% |
| on disk: standing still for a checkpoint | 0.1% |
| waiting: in a gang, for its next task | 0.0% |
| on disk: storing and adding sums | 0.0% |

| last jobs | accepted, s | first step | answered | TFlop, GB | gangs | computing | slowest member over the median | faults |
|---|---|---|---|---|---|---|---|---|
| `overlap-d2` | 3.0 | 24.0 | 81.4 | 5.2, 92 | 8, 14, 21, 28 | 41% | 1.1 | 0 |
| `quench-d5` | 11.0 | 20.7 | 80.9 | 4.3, 32 | 3, 5, 7, 9, 6, 11, 20, 25, 32 | 41% | 1.1 | 0 |
| `quench-d3` | 10.8 | 33.6 | 76.0 | 4.3, 38 | 12, 16, 22 | 57% | 1.1 | 0 |
| `quench-d4` | 6.2 | 27.0 | 73.7 | 3.1, 28 | 11, 14 | 48% | 1.2 | 1 |
| `ising-critical` | 7.8 | 33.3 | 71.5 | 0.6, 33 | 5 | 56% | 1.0 | 0 |

The last jobs are those with the most work that still take two runs. They wait for cores behind shorter jobs, and none has a slow member.
So on one host the cores are busy, and what stands in the way of twice the limit is the work on them: second runs, their lifted sums, and the copies around the kernels ([the rooflines](../decisions/towards-the-roofline.md)).
