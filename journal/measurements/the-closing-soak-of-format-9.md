# The closing soak of format 9

Checked independently of the code, at `2302a2f9`: **791 faults under 4,318 jobs, with no wrong answer, and no job or result lost. The soak did not pass.**
One checkpoint failed its checksum with no fault, and another was lost to three wiped disks. Five jobs stood still for 69 to 88 s, two notices cost a few seconds of work, and one node exceeded its cap by 0.8%. None of that is mended.
The harness left two clusters without a ledger, so their last jobs could not be judged. The largest error without an alarm was 2.5e-12.

Eleven clusters ran at a time for about 25 minutes, each on three cores of its own, except that the two with power cuts shared three. The load was about 290 on 30 cores.

## The runs

Each had seven nodes, two to a host, and a second owner. The clients' calls of the library, 3,044 in all, come on top of the jobs.

| seed | options of the soak | faults | jobs | reports |
|---|---|---|---|---|
| 69001 | `--varied all` | 36 | 565 | A wait, a notice, and a lost checkpoint |
| 69002 | the same | 45 | 511 | A wait and a notice |
| 69010 | `--varied none`, as are all below | 53 | 367 | None |
| 69011 | `--clients physical` | 34 | 225 | An old `recover` |
| 69012 | the same, with only an upgrade and a recovery, after the harness was mended | 10 | 49 | None |
| 69020 | `--clients proofs eigenvalues`, aimed | 69 | 385 | None |
| 69021 | `--clients wide-and-parts second-plans`, aimed | 40 | 346 | A wait |
| 69022 | `--clients symmetries samples`, aimed | 56 | 429 | An old `recover`, and a cap |
| 69030 | `--power-cuts --clients proofs wide-and-parts` | 140 | 92 | A wait, and two copies counted |
| 69031 | `--power-cuts` | 145 | 77 | None |
| 69040 | A roll from a5aaf695, with `--clients doubts symmetries` | 19 | 163 | A wait |
| 69041 | Another, with `--clients physical samples`, and an old disk as the format rose | 28 | 204 | None |
| 69050 | A second checker that shares no check with the first, on 12 nodes in three racks | 116 | 905 | Six |

*Aimed* means that every second episode waited for one of those clients' jobs.
To roll from a release, put its program in a folder as `harrow`, and this one beside it as `harrow_next`. Then set `HARROW_PROGRAM` to the first, and name a `rolling_upgrade` among the episodes.

The soak's 675 faults: power_off 293, upgrade 63, wipe 54, kill 52, pause 36, vanish 22, return_late 20, notice 10, cut_ledger 9, damage_wire 9, fill 8, roll_back 7, one_way 7, terminate 7, fill_store 6, destroy 6, preempt 6, throttle 5, and 55 of 21 other kinds.
The second checker's 116: kill 47, wipe 20, roll_back 17, split 7, pause 5, isolate 5, and 15 of 10 other kinds. It counts each node of a blackout as one fault.

The soak made 1.08 million requests, and compared 3,350 results with their references. Of its jobs, 290 ended after a recovery. Five backups were restored into new clusters, with 1,134 jobs.
No job that should pass raised an alarm, and no job but the one made for it went wide.

The soak has no sweeps. So a script beside it ran 74 sweeps of the Ising row of width 20, with 41 readings each, while members were killed 41 times and paused 38 times.
Of those sweeps, 47 recovered, and the largest error was 2.2e-13. It judged only the answers, and its faults are not in the total.

## The reports

| seed | what | whose fault |
|---|---|---|
| 69050 | A checkpoint failed its checksum, and the job went back 18 steps. Its answer was right. | The product's, with no known cause: [Z101](../bugs/Z101-a-fresh-checkpoint-failed-its-checksum.md). |
| 69022 | A node of 64 MiB reached 64.5 MiB. | The product's, with no known cause: [Z102](../bugs/Z102-half-a-mebibyte-over-the-cap.md). |
| 69001, 69002 | During an upgrade, a node exited with 3, since its job had lost 3 or 4 s of work. No other node had failed. | The product's: [Z103](../bugs/Z103-preempted-during-a-notice.md). |
| 69001 | A job began again at step 0, and not at 131. | Beyond the two failures that a checkpoint survives. Three disks were wiped within 98 s while a fourth node's link crawled, and the log shows no finished rebuilding of that checkpoint in between. The checker should then excuse it. It probably dated the checkpoint too late. |
| 69001, 69002, 69021, 69030, 69040 | Jobs stood still for 88, 79, 69, 69 and 81 s. | The product's. Each had been preempted in a full cluster, as in [N1031](../bugs/N1031-waits-in-a-full-cluster.md). The allocator's decisions were not traced. The job of 69040 was the second owner's only one, so a fair share does not obviously explain its wait. |
| 69011, 69022 | `recover` exited with 3, and the ledger stayed down. That made 34 reports, and left eight jobs unfinished. | The harness's. It ran format 9's `recover` on clusters that it had upgraded to the next format, which is refused as documented. It now takes the nodes' release, and seed 69012 passed with that. The results that these two clusters still held were not fetched again. |
| 69030 | A job's files were found on only two disks. | Probably the recorder's, as in [the last soak](a-soak-of-539-faults.md). It looked 0.6 s into a power cut of three nodes, whose disks cannot be read meanwhile. The job had been accepted 1.2 s before the cut, and ended rightly. |
| 69050 | A node exited with 3 after SIGTERM. | The checker's. Another member was wiped at that moment, so its job lost work while it was leaving, and 3 is the documented code. |
| 69050 | Twice, the cluster did not count as repaired in 120 s. The run then ended early, with two jobs unfinished. | Probably the checker's. All 12 nodes were alive and five voted, but its list of all jobs got no reply in the 2 s that it allows. Other requests were served throughout. On idle cores, a list of 550 jobs takes 0.3 s, as at a5aaf695. |

## The promises

| promise | judged? | outcome |
|---|---|---|
| 1. An accepted job is never lost. | Yes | Kept |
| 2. Failures never change an answer. | Yes | Kept, also in 176 symmetric jobs, 295 of samples and 89 physical ones |
| 3. Progress never goes back. | Yes | Kept |
| 4. A job resumes in 60 s, from its last checkpoint. | Yes | Broken by the waits, and by Z101 |
| 5. A job that lacks something is paused or refused, with the reason. | Yes | Kept |
| 6. A node with an old or empty disk catches up first. | Yes | Kept |
| One key makes one job. Users see only their own jobs. No node crashes or answers 500. | Yes | Kept |
| A node stays within its cap. | Yes | Broken by Z102 |
| Racks, repair, drains, backups and recoveries | Yes | Kept, but for the two reports above that left a repair or a recovery unjudged |
| A cluster of a5aaf695 rolls host by host. | Yes | Kept in both rolls |
| A processor that errs gives no wrong number. | Hardly | Bits were flipped under only two jobs. Both were right. |
| A `bounded` or `certified` limit holds. | The values, but not the odds | Kept in 112 proved norms and 64 certified circuits, of which 20 recovered |
| A job that needs a new plan is paused, and its result is right. | Yes | Kept, with 72 jobs that fell back to whole tensors |
| A job follows a cluster that has shrunk or grown. | Only in the rehearsals | Kept |
| A job that loses its digits goes on in wide arithmetic. | Yes | Kept in 21 jobs, of which 9 recovered |
| Eigenvalues are right through faults. | The values, but not the vectors | Kept in 140 searches |
| Rows in parts change no answer. | Yes | Kept in 17 jobs, of which 7 recovered |
| A notice costs no work. | Yes | Broken by Z103 |
| A sweep loses no reading. | Only by the script | Kept |
| A node that exits with 0 has cost no job anything. | Yes, but no save outlasted 25 s | Kept |
| Speeds, large clusters, security, Slurm, and the library's other calls | No | [Other tests](../../tests/README.md) have them. |

## The rehearsals

They ran at `9c7a306c`, on eight cores of a host with a load of 150 to 270. They aimed at the gauge on a check's bonds, where a mistake would show as a false alarm or a further run.

| what | outcome |
|---|---|
| Seeds 9901 to 9904: 43 faults under 428 jobs, mostly in second and further runs, with a roll from a5aaf695 | All were right. For 2 s after a change of plan, a job was paused with a reason that had no figure (Z100). That was mended before the soak. |
| Seed 9900 | It died before its first fault, since etcd removed a file while the harness copied its folder. The harness now tries again. |
| All nodes killed in a check, and restarted with less memory | A dense job took a new layout, and its check went on from step 89. A job in sectors took one too. Each had two runs, and an estimate like that of an undisturbed job. |
| The same with much less memory | These jobs began again, as documented, and were right. One other try was cut off at 130 s, unjudged. |
| Two new nodes killed while a job stopped for them | It stood still for 11 s. Its plan came all the same, so this did not reach [Z42](../bugs/Z42-stood-still-for-nodes-that-had-left.md)'s fix. |
| Setting that up, by killing 10 of 18 nodes | In one try of three, the next job was not accepted in 120 s. The logs were lost. [The voters' pledge](../../docs/archive.md#the-voters-pledge) may explain it. |
