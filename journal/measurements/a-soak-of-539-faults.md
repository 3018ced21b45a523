# A soak of 539 faults

Checked independently of the code, at `0ad6ddf1`: **539 faults under 3,467 jobs, with no wrong answer and no job or result lost. The soak did not pass:** seven jobs stood still for 65 to 114 s, and one lost a checkpoint. None of that is mended.
The largest error without an alarm was 2.9e-12. Later commits changed the Python package and the logging of further runs, and were not soaked.

Ten clusters ran at a time, each on three cores of its own, and none was cut short. Their own jobs keep about 30 threads runnable on those three, so the load was about 330 on 32 cores.
A plain trial makes about 2.4 faults a minute, and a varied one 1.4.

| seeds | options | faults | jobs | reports |
|---|---|---|---|---|
| 99100 to 99104 | `--varied all --seconds 1500` | 180 | 1,981 | Three waits, a lost checkpoint, four refused restores |
| 99110 to 99112 | `--varied none --seconds 1800` | 215 | 946 | A refused restore |
| 99120 | the same, `--nodes-per-host 2 --clients symmetries samples` | 53 | 265 | Four waits |
| 99130 | those clients, `--power-cuts --seconds 600` | 79 | 53 | Two copies counted |
| 99140 | those clients, and only miscalculation | 12 | 222 | None |

The faults: power_off 103, wipe 82, upgrade 70, kill 55, pause 33, vanish 20, miscalculate 17, isolate 15, terminate 14, roll_back 12, preempt 12, rot 12, corrupt 10, drain 10, one_way_calls 7, cut_link 6, return_late 6;
five each of throttle, hang_disk, fill and lose_large_packets; four of cut_all_but_ledger, lose_some_packets, one_way and crawl; three of hang_any_thread, hang_store and damage_wire; two of slow_disk and cut_ledger; and one of six other kinds.
They include 5 lost racks, 6 streams of preemptions, 10 rolling upgrades and 14 episodes of backups. 274 jobs were symmetric, and 381 had samples. Bits were flipped under 16 jobs: 14 were right, and two said `Inexact`.

## The reports

| seed | what | cause |
|---|---|---|
| 99101 | A paused job began again at step 0. | [N1030](../bugs/N1030-a-paused-jobs-shards-were-not-rebuilt-in-time.md) |
| 99120 | Jobs that need all seven nodes stood for 68 and 73 s beside a bad link, and one that had made way for 84 s. | [N1031](../bugs/N1031-waits-in-a-full-cluster.md) |
| 99100, 99102, 99120 | Preempted jobs stood for 106, 114, 82 and 65 s. | the same entry |
| 99130 | An instant job's result was found on two disks. | Probably the recorder's. It looked 50 ms into a power cut, when a disk that is cut cannot be read. The result survived, and was later on six. The check is unchanged. |
| five | The last backup was refused by the new cluster, which made 1,445 reports of missing jobs and unfinished records. | The recorder's. Those clusters had been upgraded, and it gave their backups to the older release, which refuses them as documented. |

The recorder now takes the newer release after an upgrade. The other four backups had been restored with 789 jobs, and no violation.
The five refused ones were then given to the newer release by hand, and judged by the same check: 1,521 jobs, none missing or wrong. The recorder's own choice of release has not run in a soak.
That check reported three jobs of 99100 as cancelled. They had been for 16 minutes before the backup: `expectations` cancelled them when a lost rack left four nodes, and its next job was refused. The check now allows what the old cluster showed as cancelled.

Two earlier trials had no violation: seed 99001, with 6 faults under 80 jobs, and 99002, with 88 of power under 80.

## Other checks

| what | at | outcome |
|---|---|---|
| `make mutants` | `92f3e52a` | All four were caught. The real program broke no promise in the same 20 faults. |
| The scripts kept from earlier bugs | `92f3e52a` | 110 of 112. S12's asks for more than can be had. S10c's went 25 s unsaved against its limit of 16, with five nodes on a busy core, and 20 s at `0ad6ddf1`. Those of L1, L2 and V1 first failed or hung for want of `--allow-http`, and passed with it. |
| The small inputs of the F bugs | `92f3e52a` | 18 of 18. |
| A fresh clone | `312a8e5c`, `ded98358` | `make demo` had 7 of 7 answers right at the first. At the second, `make wheel`, the wheel's four trials, and the README's example in a clean environment passed. |

## Are the fault tests as strict as before?

Every change to `tests/faults` since `05bf9aef` was read. No limit, seed or workload was eased, and `host/tracer.py` only renames a function. Four excuses were too wide, and are narrowed:

- An instant job needed no copies while any two nodes were away. The documents allow that only to reads.
- Any `bounded` job could be wrong after a miscalculation. Now only a small one without samples may.
- A lost rack counted as three failures, and so could cost a checkpoint.
- A restore only ever met the cluster that it came from, and added nothing. Now a new cluster must finish the jobs too.

`test_crowded_host.py` lost an expected failure, which is stricter. The kill in `tests/test_samples.py` had [lost its ceiling on repeated work](../bugs/N1021-a-limit-on-flops-counted-unsaved-work.md), and now has one of 13 ranges.
That can allow 2.1 times the flops in place of 1.7, but no saved range may run again, which the old limit could not see.
