# The promises, checked again

While the bugs of [the index](../README.md#bugs) were being fixed, the promises were checked again, independently of the code. Every run is here, the failed ones too.
None had a wrong number, a lost job or result, progress that went back, or a node that crashed or passed its cap. Some jobs stood still for over 60 s, and checkpoints were lost with three or more of their holders.

But for [the last](#on-cores-of-their-own), all ran on one host of 32 cores that was badly overloaded: its load was 150 to 480 for the first commits, and 300 to 1,400 from e510120 to 676e508. At a16149b it was 73 when the runs began.
So a stall may be the host's, and a run without one is no proof of speed.

## The independent check

It records what clients send and get back while nodes fail, and judges that record. It shares only the starting of nodes and some faults with `tests/faults`, and is not kept in this repository.
Each cluster had nine nodes of 64 MiB, each its own process, with TLS. At `6b9627d` it had reported 36 violations in 1,320 faults. Each node that is struck counts as a fault, so a power cut is nine.

From seed 103 on it also had the Python client with forked workers, the command line, reused keys and names, late attempts, a hostile user and a stranger; and restarts by SIGTERM,
late returns, damaged databases, crawling links and small disks. With *images*, every kill dropped what was not synced. A *light* run has only small jobs.

| commit | seed | faults | jobs | violations |
|---|---|---|---|---|
| 974df17 | 101 | 79 | 209 | None. |
| 974df17 | 102 | 98 | 178 | Two stalls: 73 s (S4, not yet fixed), and 77 s (a). |
| 974df17 | 103, images, only restarts | 72 | 94 | None. |
| a87b11c | 201 | 137 | 410 | None. |
| a87b11c | 202, images | 125 | 354 | A step back (b). A result with two copies (c). |
| 1bfd588 | 301 | 125 | 468 | A stall of 66 s (d). |
| 1bfd588 | 302, images, light, aimed at voters | 140 | 582 | None. |
| 676e508 | 401 | 114 | 420 | A step back (b). A lost checkpoint (e). |
| 676e508 | 402, images | 130 | 306 | A step back (b). No job ran for two minutes (f), reported twice. |
| 676e508 | 403, light | 119 | 400 | None. |
| 676e508 | 404, images, light | 116 | 451 | None. |
| 676e508 | 405, aimed at (a) and (d) | 62 | 266 | None. |
| 676e508 | 411, light, aimed at (f) | 45 | 95 | None. |
| 676e508 | 412, light, aimed at (f) | 72 | 102 | Not whole after 120 s (g). |
| a16149b | 501, images, light, aimed at (f) | 99 | 144 | None. |
| a16149b | 502, light | 26 | 148 | None. |

That is 658 faults under 2,040 jobs at 676e508, with six reports. After that there were only the two short runs at a16149b, which has the fix for (f). Seeds 201 and 202 each first failed to start, through mistakes in the check.

- **(a)** Three holders of a checkpoint were wiped or cut off, and every member that could not read it was excluded for that. Fixed since, as N32.
- **(b)** Three or four holders of a checkpoint were away or wiped, so the job set it aside and began again, as [the failure model](../../docs/failure-model.md#what-needs-the-operator) says. In seeds 202 and 401 it was seen to go back to the checkpoint when they returned.
- **(c)** Probably the check's mistake: it gave up counting on a node if any of the job's files was collected meanwhile. That was mended, and the report did not come again.
- **(d)** The leader had lost two links, and a voter was dead. The other voters' nodes took 3 to 5 s to answer, even themselves, so six gangs broke in 28 s. The overload is the likely cause, but that was not shown.
- **(e)** Two of its holders were rolled back, and a third was cut off; one more disk had been wiped just before. The cluster counted as repaired in between, but *repaired* does not wait for a checkpoint's shards. The job began that range again, and its answer was right.
  The repair of shards has been mended since, as [N200](../bugs/N200-shards-repaired-late.md).
- **(f)** After a power cut that had damaged two voters' databases, the ledger restarted and both were replaced. But one node was never listed as alive, and no coordinator started, until all nodes were restarted. It came once in about 20 such power cuts.
  The likely cause, read from the code and not proven, is that the list of live nodes and a node's own registration were not read again after a damaged member had served them. This is [N110](../bugs/N110-stale-views.md). Eleven such power cuts passed after its fix, which is too few to prove it.
- **(g)** After the same fault, the lead passed five times in a minute among voters whose nodes were taken for failed, and repairs timed out. The cluster shared its three cores with another. This is [N122](../bugs/N122-wandering-lead.md).

## The soak

Each seed is one cluster. None of these is a full soak: on that host a cluster made one or two faults a minute. Seeds 20003 to 21007 are [those that had failed](soaks.md), with the same episodes;
each got as far as time allowed: 21007 passed its failing episode, and 20005 and 21001 did not reach theirs. Of seed 20002, only the two failing episodes were run, five times.

| commit | seed | faults | jobs | violations |
|---|---|---|---|---|
| 6b9627d | 30004, seven [new episodes](../bugs/T4-what-the-soak-lacked.md) | 22 | 19 | 15, of V1, C8 and S7: the episodes do find the old bugs. |
| 974df17 | 30000, eight new episodes | 18 | 30 | A save took 38 s beside a crawling link (S10, not yet fixed). |
| 974df17 | 30002, `--power-cuts` | 23 | 17 | None. |
| 91c0ba8 | 20002 | 25 | 57 | None. |
| 91c0ba8 | 20003 | 26 | 170 | Four runs of 6 to 7 s had no checkpoint. Saves took up to 13 s. |
| 91c0ba8 | 20005 | 34 | 183 | A stall of 94 s (h). One job was still advancing, at nine tenths, when the recorder gave up. |
| 1bfd588 | 30006, lossy links, small disks, hostile clients | 8 | 72 | None. Jobs left bad links in 22 to 41 s. |
| e510120 | 21001 | 28 | 200 | Stalls of 94 s (h) and 71 s (i). |
| e510120 | 21003 | 28 | 197 | A stall of 81 s (i). |
| e510120 | 21007 | 28 | 171 | A stall of 73 s (i). |
| e510120 | 31000, with the new episodes | 53 | 112 | A stall of 94 s (h). |

- **(h)** During or after a pair of faults, a job said that it was waiting for nodes that other jobs held. All three lasted 94 s. The cause was not found.
- **(i)** At a load of 700 to 1,400, nodes missed each other's reports, and gangs were slow to complete a first step. In two of them a gang was recalled before that step, and stopped at its deadline, so the next began again.

None of these stalls was repeated on a quiet host. Their records were read later: see [N181](../bugs/N181-made-way-without-saying-so.md) and [N182](../bugs/N182-waiting-for-a-gang-with-nothing-to-save.md).

## After the last fixes to the engine

The independent check ran once more at `70603f2`, for 400 s on each of two clusters. Seed 901, on disks that drop unsynced writes, made 47 faults under 331 jobs. Seed 902 made 69 under 381. Neither had a violation.

## On cores of their own

Each of these clusters had three cores to which no other cluster was bound. *Load* is the whole host's, whose other cores were overloaded. Builds, a night and some short tests shared the cores at times.
No run had a wrong number, a lost job or result, progress that went back, or a node that crashed or passed its cap.

| check | commit | seed | load | faults | jobs | violations |
|---|---|---|---|---|---|---|
| independent | 683cd58 | 1001, images, light | 82 to 682 | 137 | 454 | None. |
| independent | 683cd58 | 1002 | 123 to 644 | 88 | 524 | None. |
| independent | 64b4c51 | 1003, images | 128 to 172 | 145 | 436 | Two copies at acceptance (j). |
| independent | 1167571 | 1004, light | 148 to 198 | 112 | 385 | None. |
| independent | a600976 | 1005, images, aimed at (j) | 170 to 226 | 47 | 307 | A lost checkpoint (k). |
| independent | ea48d02 | 1006 | about 175 | 25 | 202 | It was stopped early, to try a later commit. Only the five jobs that were then under way were reported. |
| independent | 0c491a5 | 1007 | 158 to 264 | 101 | 302 | None. |
| soak | 683cd58 | 32000 | 82 to 122 | 12 | 31 | None. Three times each of *two_while_draining_a_voter:kill* and *while_replacing_a_voter:pause*, which had never run. |
| soak | 683cd58 | 21001, all of it | 108 to 682 | 60 | 675 | A stall of 68 s (l). The episode that had failed before passed. |
| soak | 0c491a5 | 33001, six chosen episodes | 158 to 264 | 11 | 73 | None. |

- **(j)** Probably the check's mistake, though that was not shown. It counted the copies 0.13 s after a node was struck, when that node's image cannot be read, and did not record who held them. It now waits for the image, and the report did not come again.
- **(k)** Three holders failed at once, two of them for good, which is beyond the model. The job waited for the third, with the reason, and then began that range again. Its answer was right.
- **(l)** A throttled node computed snapshots again, at a tenth of the speed. This is [N240](../bugs/N240-slow-node-computes-snapshots-again.md), which has since been mended.

That is 738 faults under 3,389 jobs. Only the two runs at 0c491a5 had the scheduler's latest fixes, N95 and N181 to N184.
In the independent runs the longest stall after a fault was 32 s. The soak's seed took 52 minutes, so the other five that had failed were not run again.

Everything in `tests/faults` that has changed since `6b9627d` was also read for its strictness. Two excuses were too wide, and are narrowed: [S12](../bugs/S12-made-way-and-waits.md#the-checker) and [T2](../bugs/T2-eased-trials.md). No limit, seed or workload was eased.

## With testers at the fixes

Testers who had not written the code attacked it and each later fix, on real processes. Their finds are N440 to N665 in [the index](../README.md#bugs). One of them extended the independent check to most of the 48 promises, and it reported all 43 records that were spoilt on purpose.
Each cluster had three cores, on a host whose load was 100 to 480. No run had a wrong number, a lost job or result, progress that went back, a crash, or a node over its cap. Within the failure model the longest stall was 46 s.

| commit | seed | faults | jobs | reports |
|---|---|---|---|---|
| c797d7b | 3001 | 73 | 166 | A lost checkpoint (m). |
| c797d7b | 3002 | 71 | 201 | None. |
| c797d7b | 3003, light | 81 | 193 | None. |
| c797d7b | 3004, a trial of the check | 11 | 35 | Five (n). |
| c797d7b | 3005 | 69 | 481 | None. |
| c797d7b | 3006, power cuts, skewed clocks, mixed nodes | 46 | 474 | Two (n). Shards that stayed for 144 s (o). |
| c797d7b | 3007, light, power cuts | 103 | 491 | None. |
| c797d7b | 3008, seven nodes | 74 | 361 | A node 1.3 MB above its plan's bound, though below its cap. That was not explained. |
| c797d7b | 3009, restarts, skewed clocks | 147 | 402 | 190 (n), and none when it was judged again. |
| c797d7b | 3010, links, hangs, disks | 77 | 463 | A lost checkpoint (m). |
| 2c62334 | 3011 | 54 | 407 | None. |
| 2c62334 | 3012, as 3006 | 81 | 339 | One (n). Twenty waits for disk (p). |
| 2c62334 | 3013, restarts, power cuts | 200 | 327 | An accepted job was denied: [N640](../bugs/N640-two-damaged-voters-witness-each-other.md). |
| 2c62334 | 3014, a trial of the check | 4 | 42 | None. |
| 5e9bc3b | 7641, seven nodes | 67 | 300 | None. |

- **(m)** Three holders failed before a repair, which is beyond the model. The job computed that range again.
- **(n)** The tester took these for the check's own mistakes, and changed it. Its rules for P1 and P19 are looser for that, which a second tester later found to be weaker than the promises, and made strict again, and the two reports of P19 were explained only by inference.
- **(o)** Probably [N456](../bugs/N456-collector-skips-a-turn.md).
- **(p)** With 40 users at once, jobs with results of 2 MB waited over 60 s for disk beside idle nodes. They said why, but P28 promises a start within 60 s. It was not repeated, and is in the known issues.

## With a second set of testers

New testers attacked `ada294e` and the fixes after it. Their finds are among N700 to N804. One of them made the check's rules for P1 and P19 strict again, after which it reported all 45 records that were spoilt on purpose.
Its first seven runs shared their cores with other tests, at a load of up to 514. No run had a wrong number, a lost job, result or checkpoint, progress that went back, a crash, or a node over its cap.

| commit | seeds | faults | reports |
|---|---|---|---|
| ada294e | 4001 to 4007 | 2, 54, 44, 76, 51, 66, 50 | Twenty, all about time (q). |
| ada294e | 4008 to 4010 | 97, 138, 36 | None. |

- **(q)** Ten jobs took over 60 s to add up their sums, and one waited behind such: see [N746](../bugs/N746-a-second-for-each-sum.md). Five waited 60 to 313 s for a turn in a full cluster, as [scheduling.md](../../docs/scheduling.md) allows, though P14 and P24 as written do not.
  One sum had a single copy for 130 s. One job took 82 s with a throttled member, one 85 s to restore on starved nodes, and one was still advancing when the run ended.

That is 614 faults under 1,612 jobs. Scenes without load held P13 but for its 1,000 processes, P33, P38 to P40 and P44 to P48.
**P28's equal shares do not hold as written:** after a kill, two owners stayed at 5 and 3 nodes for 60 s, since a running job is given others' nodes only at half its share or less. That is mended since: [N874](../bugs/N874-unequal-shares-stay.md).

The fault trial `bad_links` failed once at `ada294e`, which led to [N740](../bugs/N740-leader-with-a-bad-link.md). Episodes aimed at the ledger's leader then gave, in the order of the fixes:

| code | faults | stalls of over 60 s |
|---|---|---|
| before N740 | 4 | None, but a status took six times as long. |
| with N740, and later N741 | 4, 3 and 4 | None; three; five. All under `crawl` or `lose_large_packets`. |
| two failed attempts at N749 | 6 and 16, both stopped early | The first was not judged, and plainly stalled. Twelve reports. |
| with N749 and N750 | 12 | One of 67 s, under `crawl`. |
| with the last rule of N750 | 8, all `crawl` | None. |

### After their fixes

Another tester ran the same check on `1df9c20`, in six clusters of three cores, at a load of 43 to 332. It again reported all 45 spoilt records.
No run had a wrong number, a lost job or result, or a node over its cap. The largest error without an alarm was 5.1e-14, and the slowest repair took 109 s.

| seed | faults | jobs | reports |
|---|---|---|---|
| 5001 | 119 | 365 | None. |
| 5002, power cuts, skewed clocks, mixed nodes | 143 | 430 | Four of 40 users who submitted at once were turned away for 60 to 65 s (r). |
| 5003, light, power cuts, restarts | 225 | 436 | A node exited as it started (s). |
| 5004, seven nodes | 66 | 283 | A job that had made way waited 106 s (t). |
| 5005, light, skewed clocks, restarts | 163 | 471 | None. |
| 5006, links and disks, mixed nodes | 56 | 327 | Two ranges began again (m). |

- **(r)** Probably because a node plans one job at a time, and nine nodes shared three cores. It was not repeated.
- **(s)** The fault killed the `etcd --version` that it runs first. It said so, exited with 3, and served once it was started again, as systemd does.
- **(t)** A struck job needed all seven nodes. That is as scheduling.md says, but not as P24 does.

That is 772 faults under 2,312 jobs. Seeds 5004 and 5006 were ended early, to save memory. The last parts of N752 and N759 came afterwards.

With those, at `76cd7bd`, the night under faults on 512 nodes (seed 8007) had 27 faults under 101 jobs and no violation. A struck job resumed within 24 s. `make demo` passed from a fresh clone.

## The last fixes

Three testers of the core, the clients and the operator's tools, and one of the promises, worked on `2451ec1`. Five more attacked the fixes. They found [N832](../bugs/N832-repair-onto-a-drained-node.md) to N848, N874, N890 and N901.
The check had 626 faults under 2,139 jobs then, 68 of them on some of the fixes. It had no wrong number, and no lost job or result. Its 25 reports were N841, N871 and N872, slow repairs, one false alarm, and one case of three failed holders.
One find was no bug of any release: `ada294e` and `2451ec1` both say format 6 and cannot read each other's jobs, but `ada294e` was never released. Rolling upgrades from `0c7caeb` passed.

Another tester repeated the check on `39707e5`, at a load of 87 to 289. Again no number was wrong, no job or result lost, and no node over its cap. The largest error without an alarm was 2.9e-14.

| seed | faults | jobs | reports |
|---|---|---|---|
| 7000 | 111 | 304 | 13 submissions waited over 60 s (N872). One job waited 145 s after making way (N871), and one stood for 68 s beside a lossy link. Five false alarms, and one case of three failed holders. |
| 7001, on two cores | 80 | 148 | Slow answers after a storm, and a job that stood for 61 s. Probably starvation. |
| 7001, on four | 214 | 281 | None. |
| 7002 | 37 | 217 | [N911](../bugs/N911-a-voter-whose-node-port-is-cut.md) |
| 7003 | 40 | 202 | [N910](../bugs/N910-repair-is-slow-on-saturated-cores.md), twice, and 8 of N872. |
| 7004, 7005 | 18, 18 | 41, 44 | None. |

The soak ran beside it, with seeds 40000 to 40005, and **failed**: 333 faults, 323 jobs, 20 violations.

- In the three odd seeds the recorder ended as it began, which made 15 of those. The fix of [N837](../bugs/N837-an-interrupted-call-picked-up-as-a-job.md) had broken it, and is mended.
- Four jobs waited 74 to 113 s after making way (N871). One that needed all seven nodes stood for 73 s beside a crawling link.

The scripts of the bugs that were listed at the start were run on `7def414`, and 110 of 112 passed. S12's asks for more than can be had. S10c's, with five nodes on one core of a busy host, went 22 s unsaved against its limit of 16; again it went 15 s, and `0c7caeb` 18 s.

The last parts of N837, N842 and N843 came after all this, and have only their own tests and their finders' scripts. The sanitizers, the fuzzers' long runs, the mutants, the accuracy trials, the 5,000 circuits and the 50 restarts and drains were not repeated on this code.

At `b014aac`, with [N913](../bugs/N913-refused-while-nodes-were-silent.md), the night under faults on 512 nodes (seed 8008) had 33 faults under 131 jobs. No answer was wrong, and a struck job resumed within 23 s.
But it **failed** one of its own checks, `broken_gangs_are_not_listed`: one job still listed a gang with a lost node after 20 s. [N962](../bugs/N962-a-dead-gang-stays-listed.md) has a likely cause. The demo passed.

## After those

At `1414345` the whole run of the tests failed in one trial ([N920](../bugs/N920-slow-saves-starved-the-job.md)). Three testers of the core, the clients and the operator's tools then found N921 to N950.
Two more attacked those fixes, and found harm or gaps in N921, N924, N930 and N940; the check found one in N920. All five are mended. N941 and N950 were only read. One fixture was changed, to copy a paused node's disk again if a file was renamed meanwhile; that was checked independently of the code, and is as strict.

The independent check ran twice, at a load of 65 to 311. No number was wrong, and no job or result lost. The largest error without an alarm was 2.9e-14.

| commit | seeds | faults | jobs | reports |
|---|---|---|---|---|
| `c831784` | 7100 to 7103 | 156 | 493 | A job with long steps finished none for 73 and 69 s. Two submissions took 60 and 77 s. One job went 55 s unsaved, and one showed no gang and no reason for 74 s at its end (N961). A repair took 277 s, with a restart of all nodes (N910). |
| `fbb7084` | 7200 to 7205 | 273 | 1,024 | Five submissions waited 60 to 75 s (N872). A voter whose calls to other nodes were reset was not replaced in 121 s, also in a second run; its etcd went on confirming writes (N960). |

Three more repairs were timed at 140 to 156 s, though no look at the copies had failed. None of this was tried again on quiet cores.

A short soak ran beside the second, with seeds 40001 and 40002, and **failed**: 14 faults, 70 jobs, 2 violations, both in the first seed. One job finished no step for 84 s: it was regrouped three times, and its saves took 9 to 20 s. A small job waited for its turn for over 180 s. Neither is mended.

## The end of the round

Testers of the core, the clients and the operator's tools worked on `74cfd29`, and found N981, N982 and N984. The tester of the clients found nothing, but two leads became N983 and N985. Four more attacked the fixes, and each found gaps or harm; see those files, N960 and N980.

The independent check ran twice, at a load of 85 to 340. No number was wrong, no job or result was lost, and no node passed its cap. The largest error without an alarm was 4.2e-14. Nearly every run with TLS reported [N986](../bugs/N986-the-bound-leaves-out-tls-and-planning.md).

| commit | seeds | faults | jobs | other reports |
|---|---|---|---|---|
| `74cfd29` | 9000 to 9004, 9010 to 9013, 9020 to 9023 | 774 | 2,929 | N960, four times, and N961. Four submissions waited 63 to 81 s (N872), and two jobs 73 and 88 s for their turn. Three checkpoints were lost to three or more failed holders. One repair could not be verified. |
| `1a0c27a` | 9100 to 9103 | 433 | 2,056 | Two submissions took 72 and 64 s, the second since the recorder chose a paused node twice. One repair was seen to be whole only after 128 s, which is not explained. |

Seed 9100 is incomplete: its fault driver crashed after 257 s, since it could seize no thread. That left 16 jobs and calls unjudged. It also counted too few copies for three jobs, but after they had ended.

The soak at `1a0c27a`, with seeds 41000 to 41004, **failed**: 236 faults, 964 jobs, 3 violations, all in 41002. One job stood for 62 s while other tests overloaded its cores, and two waited 75 and 79 s after making way (N871).
Those other tests were ten runs of the hung disk's. They got so little of the same cores that none ended within its 180 s, though the two whose logs were read kept advancing.

| also | at | outcome |
|---|---|---|
| the scripts of the bugs that were listed at the start | `0cec6e6` | 111 of 112 passed, all but S12's. In a second run of part S, on crowded cores, S10c's failed too, with 25 s unsaved. |
| 5,000 random circuits | `0cec6e6` | None of 50,000 calls was wrong or raised. |
| the accuracy trials | `0cec6e6` | They passed: 4,092 trials, no miss in 786, and 12 false alarms in 2,384. |
| 50 rolling restarts, and 50 drains with two kills | `359009d` | All 980 and 1,204 jobs had their right results. |
| the whole run of the tests | `359009d` | One failed: [N987](../bugs/N987-a-test-missed-a-resumption-at-step-0.md). |

After `1a0c27a` only tests and the reading of quimb circuits changed. The sanitizers, the fuzzers' long runs, the mutants and the timing were not repeated.
