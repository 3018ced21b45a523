# Every soak

A soak (`make soak`) strikes clusters with at least 500 faults while clients run jobs, and checks what they saw against
[the promises](../../docs/promises.md). These are all the runs, the failed ones too.

## The runs

Each seed is a cluster of seven nodes. They ran side by side, on a 32-core host that other work overloaded as well.
[Faults found](../bugs/faults-found.md) explains each violation. *Load* is the host's load average.

| commit | seeds | faults | jobs | load | violations |
|---|---|---|---|---|---|
| e3da524 | 500 to 507 | 507 | 3,156 | 30 to 300 | One: a result that rotted while it was being fetched reached the client. Fixed in c21b98e. |
| b39ccf9 | 9100 to 9107 | 506 | 2,149 | 50 to 175 | One: a node with a nearly full disk refused a valid job with 400, instead of sending it on. Fixed in 0165921. |
| 15a0a1c | 9200 to 9207 | 507 | 2,182 | 23 to 95 | Two: a node whose own disk had rotted answered a good upload with 422, instead of 503. Fixed in 67eb0de. |
| 4e81c21 | 9300 to 9307 | 184 | 1,015 | 22 to 171 | None. Not a full soak: it was aimed at rotting and full disks. |
| 4bdef0a | 9400 to 9407 | 483 | 2,422 | 76 to 122 | One: after two voters' databases rotted, one hung and the fifth voter was never replaced. That cluster stopped early, hence fewer than 500 faults. Fixed in 4d863a7, and for a leader in f83e33b. |
| 4bdef0a | 9500 to 9507 | 32 | 837 | 28 to 86 | Two, of that same fault. Not a full soak: it rotted two voters' databases 16 times. |
| 4d863a7 | 9700 to 9705 | 22 | 352 | 27 to 333 | Nine, of one fault, fixed in f83e33b: the leader's rotted etcd hung, and no node served for the remaining 450 s (seed 9702). Not a full soak: it rotted two voters' databases 22 times. |
| 4d863a7 | 9502 and 9504, twice each | 16 | 219 | 9 to 336 | None. Not a full soak: 12 more such rots, four of them in the sequences that had failed. Those four did not hang, so they say nothing about the fix. |
| 4d863a7 | 9600 to 9607 | 507 | 2,328 | 9 to 339 | One, [since fixed](../bugs/faults-found.md#a-wide-job-starved-and-full-disks): a job that needs all seven nodes stayed queued for 67 s, around a fault that filled every store (seed 9607). Only one fault rotted ledgers. |
| 5128416 | 9800 to 9803 | 18 | 298 | 11 to 138 | Four. Not a full soak: these were the first hangs, before any fix. A hung thread and a hung store each held a job for as long as they lasted, and a slow disk held two. Fixed in 246e1a0 and 7d200ad. |
| 548e1cb | 9702 again | 2 | 54 | | None. Not a full soak: the two episodes that it had reached. |
| 9455199 | 9801, 9804, 9805 | 41 | 556 | 99 to 431 | None. Not a full soak: slow and hung disks, and 16 threads in turn of coordinators and of allocators. |
| 11f1f93 | 9607 and 9702 again | 68 | 333 | 164 to 342 | None. Not a full soak: the same episodes and seeds that had failed. |
| 11f1f93 | 9900 to 9907 | 507 | 2,756 | 124 to 347 | One: a job that ran twice showed the same range in two gangs, which read as a checkpoint ignored (seed 9903). No work was redone. The status was fixed in c74221f, and the check left as it was. |
| fe319d9 | 9702 and 9903 again | 69 | 366 | 128 to 289 | None. Not a full soak. |
| **fe319d9** | **10000 to 10007** | **506** | **2,759** | 65 to 289 | **None.** It drew each of the 107 episodes, and 64 of its faults were hangs or slow disks. |
| **cbda6cc** | **10100 to 10107** | **505** | **2,667** | 73 to 345 | **None.** Before TLS and users' tokens. |
| bc424d6 | 10210 to 10212 | 88 | 386 | 261 to 664 | None. Not a full soak: drains, throttled nodes and a second owner, among older episodes. |
| 5cade80 | 10300 to 10309 | 542 | 3,670 | 29 to 218 | One: with two nodes cut off, [a job stood still for 62 s](../bugs/faults-found.md#two-cut-off-nodes-handed-a-coordinator-back-and-forth) (seed 10304). Fixed in a50d0c6. Another job crawled for 92 s, which no check forbids; [since fixed](../decisions/hangs.md#a-step-between-two-slow-calls). |
| 758ce42 | 10410 | 40 | 122 | | None. Not a full soak: 20 times the episode that had failed, 13 of them with two such nodes. |
| 758ce42 | 10304 again | 53 | 284 | | None, but it was stopped for lack of time just *before* the episode that had failed, so it says nothing about the fix. It shared its cores at first, and was moved to its own. |
| 758ce42 | 10400 to 10409 | 538 | 3,539 | 31 to 489 | One, in 69 replies: [a status named a node that was safe to stop](../bugs/faults-found.md#a-status-showed-a-gang-that-had-ended) (seed 10402). Since fixed. Seed 10401 was stopped for lack of time after 51 of its 54 faults, with four jobs under way. |
| **95c90a7** | **10300 to 10309 again** | **542** | **3,566** | 100 to 1,450 | **None.** These are the seeds that had failed at 5cade80, run to their end. |
| **18f75079** | **11000 to 11009** | **547** | **3,404** | 118 to 671 | **None.** It drew 113 of the 115 episodes. Its largest error was 5e-14, and its highest peak 59.2 of 64 MiB. |
| **173d5f5** | **12000 to 12009** | **545** | **3,712** | 106 to 237 | **None.** It drew 114 of the 115 episodes. Over 282 recoveries, resuming took 6.9 s at the median and 41.7 s at worst, and regaining progress 7.7 and 95.9 s. |
| **ea2b036** | **13000 to 13009** | **542** | **3,265** | 33 to 273 | **None.** It drew 114 of the 115 episodes. Its largest error was 5e-14, and its highest peak 60.1 of 64 MiB. |
| 0766172 | 15000 to 15002, all varied | 47 | 379 | 148 to 302 | One: [a run went unsaved for 6 s](#what-the-soak-at-e4334f6-found) (seed 15001). Not a full soak. |
| 0766172 | 15010 and 15011, all varied | 59 | 357 | about 200 | None. Not a full soak: it was aimed at 21 jobs of environments with 540 to 640 tensors, of which 16 had to recover. They waited up to 79 s to be accepted, for want of an idle node to plan them. |
| e4334f6 | 15100 to 15103, all varied | 83 | 710 | about 140 | None. Not a full soak. Over 58 recoveries, resuming took 8.5 s at the median and 52.8 s at worst. |
| **e4334f6** | **16000 to 16014** | **620** | **3,656** | 6 to 98, on 8 cores | **Eight, [of three kinds](#what-the-soak-at-e4334f6-found), all since addressed.** It ran on five virtual machines, three clusters to each, and drew 133 different episodes. Its largest error was 5e-14 in the even seeds, and 3e-12 in the varied ones, which have jobs that are made to lose digits. Its highest peak was 97% of a cap. |
| 1e651a6 | 20000 to 20005 | 414 | 3,568 | 63 to 819 | Twelve, [of three faults](#what-the-soak-at-1e651a6-found). Not a full soak: it began no episode after 36 minutes. It drew 135 different episodes. Its largest error was 2e-12, and its highest peak 99% of a cap. |
| **5f488ce** | **21000 to 21008** | **532** | **3,265** | 4 to 100, on 8 cores | **Three, [none of them mended](#what-the-soak-at-5f488ce-found).** It ran for 28 minutes on three virtual machines, three clusters to each, and drew 137 different episodes. Its largest error was 2e-12, and its highest peak 97% of a cap. |
| 5f488ce | 22000 to 22002 | 250 | 680 | 88 to 306 | None. Not a full soak: 50 times the two episodes that had stopped the ledger. |
| 5f488ce | 22010 to 22012, all varied | 41 | 1,027 | 89 to 305 | None. Not a full soak: members of gangs and of large jobs were struck, as when a job had waited 85 s. |
| 5f488ce | 22020 and 22021, all varied | 72 | 685 | 89 to 306 | None. Not a full soak: 39 of its faults rotted a disk. It ran for under half as long as the trial that had failed, and so kept fewer results. |

Beside the full soak at 758ce42, a fixed trial found that a struck job for seven nodes waited 124 s for one that had taken
its nodes; 08395bf mends that. That soak drew each of the 115 episodes. Its largest error was 5e-14, and its highest peak 61.7 of 64 MiB.
No run has had a wrong number that a client could not detect, or progress that went back. No job was lost, but two runs ended with the ledger down: seeds 9702 and 20002.

The first trial of the newest episodes is not in the table: it had 25 faults, and no violation. Nor had a trial of the tools on a virtual machine, with three.
Nor are the shorter runs made with the fixes. Those for hangs had 37 faults and three violations, all of one slow disk
(0.1 s a call) before 7d200ad, and none on that seed after it. Those for [rotting ledgers](../decisions/ledger-and-voters.md) and
[full disks](../bugs/faults-found.md#a-wide-job-starved-and-full-disks) had 24 and 48 faults, and no violation.

## What the soak at 5f488ce found

It came after the fixes for [the soak before it](#what-the-soak-at-1e651a6-found), and was checked independently of the code. None of those three faults came back, here or in 363 more faults that were aimed at them.
We do not know how often the old code would have failed under those. No seed was run again.

**A new job waited 133 s for its first turn** (seed 21001, *lose_two_holders*). It needed four of the five nodes that were left, and a dozen later jobs passed it, most of which ran several times
as long as predicted. Its `starts_in_seconds` stayed near 20 s or below while the two were away. It started as [the two minutes](../decisions/passing.md) ran out, so the scheduler kept its own rule. But the checker demands a start within 60 s of there being nodes, and that is not met.

**A run of 8 s had no checkpoint** (seed 21007, *falling_back:any_two*). Its first save began on time. Half a second later one other node vanished and another's disk filled, both for a second.
The log shows that save still unfinished 7.0 s after it began, when the run ended. What it waited for was not found out; the job's next run saved twice in 3 s.
The same check had fired at 1e651a6 in a rehearsal on seven one-core machines, with no node down, where saves took up to 13 s.

**A job that had made way stood still for 78 s** (seed 21003). It waited 60 s for its turn, and its new gang then took 19 s to complete a step. A member of its last gang had been paused meanwhile.
The checker at first missed this, because it took a gang that shows its checkpoint's step, while still reading it, for one that had advanced. That is mended.
Judged again, the records of this soak, of the one before, and of all other runs at 5f488ce have this one report more, and no other.

## What the soak at 1e651a6 found

It was checked independently of the code, so the causes are read from the logs.

**Two wiped disks stopped the ledger for good** (seed 20002, *single:cut_ledger* and then *lose_two_then_two_more*; ten reports). A voter had been cut from the ledger for 7.4 s.
Half a second after the healing it was removed, and added again as a learner. The nodes went on listing five voters, so the driver called the cluster repaired, and 1.1 s after
the removal it began to wipe two of the other four. That left two usable disks, and every node rightly asked for `harrow recover`. One job never finished. The fault is in the list: nobody outside could have
known that the cluster was not repaired. Since d19e6c2 a lost voter is no longer listed by the time that it is removed.

**Seventeen results still had only two sound copies, two minutes after the healing** (seed 20005, *split_gates:any_two*). Every file of one node had rotted while it ran. Only scrubbing finds that, and it
goes through the jobs in order, with a tenth of its time. It began again at the oldest results 197 s after the strike, though it had found dozens of damaged files on that node meanwhile.
No earlier soak had shown this. This one ran longer, and so had kept more results. Since 729cfdc a holder that has lost one copy has all its blobs checked at once.

**A struck job waited 85 s for nodes that were there** (seed 20003). It lost the largest of the mixed nodes, and said that it was waiting for its turn at the six others. Twelve jobs started meanwhile,
none made way, and it went on only when the large node returned. The checker at first excused this: by its upper bound on the job's need, the six might have been too few. It showed only as the worst time in the table
of recoveries. The check now takes the job's own word that the live nodes would do, and then reports this case and no other in those records. The unexplained 120.5 s at e4334f6 may have been the same.
Since ddb1998 a struck job stops those that started after the strike without delay.

## What the soak at e4334f6 found

It was checked independently of the code, so the causes below are read from the logs. No seed was run again, and no check was changed.

**A job stood still for 74 s, which breaks promise 4** (seed 16002, *pair:cut_all_but_ledger*). Two nodes were cut from the others but kept their leases.
The job's coordinator was sound. It was lent those two in turn, lost three members, and asked to be moved. Its successor was one of the two, which
took 31 s to ask the same, and then came the other. The job went on only after the healing, and its answer was right.
[An earlier fix](../bugs/faults-found.md#two-cut-off-nodes-handed-a-coordinator-back-and-forth) keeps the office from the last two coordinators, but not from the members that they lost.

Since ac75577 a coordinator that resigns also lists those members, if they are at most two, and the allocator prefers the node that was suspected least lately. A first version listed every node
that the job had recently shunned, and let an old suspicion outweigh a fresh failure; an independent reading found both mistakes. That episode alone, in four clusters (seeds 18000 to 18003), then had
92 faults under 395 jobs and no violation, and the slowest resume took 42.6 s. We do not know how often the old code would have failed there, and **the full soak was not repeated.** The reading also
pointed out a price: a coordinator that is cut off together with another node lists sound nodes, and so makes that other node its likelier successor.

**A wide job was passed for 75 s by far later ones** (seed 16003, *leader:drain_then_wipe*). It had not yet started, needed four of the mixed nodes, and said
that it was waiting for its turn while two were away. It ended seven minutes after its acceptance, through nine faults. No time is promised for a first turn, but
[the rule](../../docs/scheduling.md#who-runs) is that later jobs pass only if they cost it nothing. [Since mended](../decisions/passing.md).

**Six gangs computed for 6 to 16 s with no checkpoint that counted,** at an interval of 0.7 s (seeds 16001, 16005, 16007 twice, 16011 and 16013). All six were in varied trials, with one or two nodes
down. Saves that the logs show nearby took up to 7 s, which is as long as a whole run of most of these jobs. In seed 15001 the checkpoint was begun on time and took 5.6 s. Whether a save waits for a processor or for an absent
node was not found out. The same check fired [on separate machines](faults-on-machines.md#the-ninth-run) with no node down, and three times in a rehearsal without faults, at a load of over 200.
No gang resumed from before a checkpoint that it had reported. [The causes were found later](../decisions/unsaved-stretches.md).

Two recoveries took longer than 60 s from their strikes and were not reported: 120.5 s after a slow disk, and 68.1 s after a wiped one. That table times each *run*, while promise 4 is checked for the job.
In the second (seed 16013), the job lost the node of its checking run, and that run got no new gang. Its first run computed throughout, and the check got nodes as that one ended, so the job never stood still.
The record of the first was not kept, since its trial had no violation. It may have been the same, or a job that needed the slow node, whose 60 s count from the healing.

In a run of the test suite beside seeds 15100 to 15103, `tests/test_busy_processors.py` failed with one lost lease. The soak was sharing its four cores. The test is unchanged.

## The varied trials

A review found defects that the soak could not have met, because all its nodes were alike and its jobs regular. So its odd seeds now have nodes of
mixed caps and threads, more kinds of job, and faults aimed at the runs that check an answer. We kept the even seeds as they were, rather than change every
trial: equal nodes of the least size press hardest on memory, and old seeds can still be repeated. The price is speed. A varied trial makes
about half as many faults in an hour, since its aims wait for rarer moments.

With mixed caps the checker cannot count nodes, so it counts memory (`room.py`). Its first model was wrong. A job's `min_nodes` counts the largest nodes, so
their memory is only an upper bound on what the job needs. Seed 14023 reported a job that was queued for 78 s as one that should have been paused, though
it fitted the nodes that were left, and ran on four of them. Such a wait is allowed. The check now uses both bounds, which agree on equal nodes. The system could have met the first model only by calling a job paused that fitted.
Between the bounds, a job must now itself say that it waits for no more nodes than are present.

The same record showed two things that no check forbids. That job's `starts_in_seconds` stayed at 0 for 75 s. And later two nodes were idle for 40 s while
jobs for one node waited, one of them tiny. The likely cause of both is that the running jobs were past their predicted ends, at a load of 90 to 190: the
first waiting job then seems about to start, and nothing may pass it.

## Under the night

`python -m tests.faults.night` makes the same checks while the whole night runs on 512 nodes, on loopback and a real disk.
The first two runs were at 4c881ef, the third at ea2b036, the fourth at e4334f6, and the last two at 5f488ce. All were checked independently of the code. Times are from a strike on a running job's member or coordinator
until it went on, median / worst.

| seed | a checkpoint every | the night took | faults | jobs | split, and of those struck | times a job was struck | resumed, s | violations |
|---|---|---|---|---|---|---|---|---|
| 8001 | 30 s, the night's own | 175 s | 25 | 122 | 14, 3 | 13 | 1.1 / 11.5 | None. |
| 8002 | 4 s | 190 s | 27 | 120 | 16, 2 | 16 | 1.7 / 12.0 | None. |
| 8003 | 4 s | 212 s | 23 | 96 | 17, 2 | 16 | 3.1 / 19.1 | None. |
| 8004 | 4 s | 425 s, on 20 shared cores | 35 | 185 | 0 | 24 | 9.3 / 11.9 | 25 reports, of one wait that the documents allow. |
| 8005 | 30 s | 207 s | 27 | 132 | 28, 4 | 10 | 10.6 / 13.5 | None. |
| 8006 | 4 s | 191 s | 25 | 107 | 27, 4 | 19 | 1.8 / 13.6 | None. |

Of the first two runs' 52 faults, 18 were empty disks, 10 old disks, 12 kills and 12 pauses, nearly all in pairs. Every answer was within 6.5e-14, and no node
was seen above 55.9 MiB. Two trials of the tool before that, on a quarter of the small night, had 17 and 33 faults and no violation.

The first run showed less than was meant. Hardly any gang lasted 30 s, so none that was struck had a checkpoint, and eight strikes
that found no target went to a node at random. Hence the second, in which seven of nine measured recoveries began from a checkpoint.

The third repeated the second, with 9 empty disks, 4 old disks, 5 kills and 5 pauses. Five of its seven measured recoveries began from a checkpoint.
Every answer was within 5.7e-14, and no node was seen above 54.0 MiB. Its slowest resume, 19.1 s, was a circuit's after an empty disk; the cause was not looked into.

The fourth had 12 empty disks, 7 old disks, 7 kills and 9 pauses. Every answer was within 7e-14, and no node was seen above 54.9 MiB.
Its 25 reports are of jobs that had not yet started, all in the one gap of over 60 s between two strikes. They said that they were waiting for processors, and
[a host lends only so many nodes](../../docs/scheduling.md#who-runs): 40 to 66 were computing, and 34 jobs ended meanwhile. The check counts only memory, so it took the idle nodes for room.
No promise was broken, and the check has since learnt the rule. It works the limit out from the host's cores, and demands that the job names that limit and that the jobs ahead of it, at their fewest nodes, reach it.
Told of that run's 20 cores it reports nothing in the same record, and told of 32 it reports all 25. The gap arose because the driver did not see that a struck job of small slices had gone on, 10 s after the strike.
No circuit was split, since a checked job now makes only exact splits. A trial of the tool before it, with 33 faults on 64 nodes, was cut short with jobs under way; nothing else was reported of it.

The last two had 18 empty disks, 10 old disks, 12 kills and 12 pauses, on a host that had other work. Every answer was within 2.3e-14, and no node was seen above 56.3 MiB.
No struck gang of the fifth resumed from a checkpoint, and seven of nine in the sixth did. The night's fault log did not give the interval, so `long_jobs_take_checkpoints` could not fail in any of these runs.
It does now, and these two records pass that check when they are given their intervals.

Two things had to differ from a soak. Its check of promise 4 starts every job's 60 s afresh at any strike, and here one comes every
15 s, so that check could never fail: each struck job now has its own clock as well. The same gap means that these runs do not judge
how long a queued job waits. And a poller for each of 512 nodes would be the main load, so three roam, and one stays with each victim.

A circuit counts as split if it took under half the flops of its best whole order. In the first two runs, and the seventh on machines, one of the eight did not.
In those two, each resume of 10 s or so followed a pause, or a fault that came with one on the leader or the allocator.

## Recovery times

Each row is the jobs of one slice whose gang was struck and replaced. Times run from the strike to what a client saw, and include
any wait for nodes that other jobs held. Figures are median / worst; the kinds are in `faults.py` and `hangs.py` of `tests/faults/driver`.

### At 5f488ce

Over all 289 recoveries, **resuming took 9.5 / 78.6 s, and regaining progress 11.9 / 86.9 s**, on overloaded virtual machines. Four of its nine trials were varied.
The slowest job was rightly paused, until two killed nodes returned after 70 s.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s | steps redone |
|---|---|---|---|---|---|
| corrupt | 7 | 6 | 8.1 / 13.4 | 10.1 / 14.8 | 80 / 353 |
| cut_all_but_ledger | 4 | 4 | 8.4 / 11.8 | 9.4 / 12.7 | 2 / 6 |
| cut_ledger | 3 | 3 | 13.7 / 18.4 | 14.7 / 33.1 | 2 / 360 |
| cut_link | 5 | 4 | 16.6 / 36.6 | 23.3 / 43.6 | 60 / 143 |
| damage_wire | 5 | 4 | 3.6 / 6.5 | 7.1 / 12.6 | 20 / 128 |
| drain | 1 | 1 | 10.3 / 10.3 | 10.3 / 10.3 | 20 / 20 |
| fill | 3 | 3 | 9.8 / 15.8 | 10.5 / 24.0 | 66 / 68 |
| hang_allocator | 5 | 5 | 18.2 / 21.6 | 20.8 / 22.8 | 20 / 40 |
| hang_any_thread | 6 | 5 | 7.4 / 16.5 | 7.4 / 17.2 | 12 / 100 |
| hang_busiest_thread | 2 | 2 | 12.5 / 19.3 | 19.0 / 31.3 | 70 / 100 |
| hang_disk | 10 | 8 | 20.9 / 33.9 | 25.0 / 68.9 | 38 / 143 |
| hang_store | 3 | 3 | 25.9 / 29.4 | 29.4 / 32.7 | 9 / 87 |
| isolate | 10 | 8 | 10.6 / 18.2 | 10.9 / 20.0 | 6 / 216 |
| kill | 19 | 13 | 3.7 / 78.6 | 5.4 / 86.9 | 36 / 1293 |
| more than two | 46 | 34 | 7.7 / 26.4 | 10.1 / 58.7 | 22 / 1237 |
| one_way | 9 | 8 | 9.2 / 24.7 | 10.7 / 27.5 | 50 / 522 |
| one_way_calls | 4 | 3 | 16.1 / 27.1 | 16.7 / 27.1 | 0 / 40 |
| pause | 16 | 12 | 13.0 / 69.0 | 13.8 / 73.3 | 14 / 802 |
| roll_back | 6 | 5 | 5.8 / 7.3 | 5.8 / 7.3 | 0 / 100 |
| rot | 9 | 8 | 4.3 / 16.4 | 9.7 / 28.6 | 72 / 560 |
| slow_disk | 9 | 8 | 17.4 / 37.6 | 20.1 / 51.7 | 34 / 180 |
| stop_etcd | 7 | 6 | 10.2 / 11.7 | 12.4 / 20.1 | 78 / 434 |
| throttle | 1 | 1 | 1.7 / 1.7 | 1.7 / 1.7 | 0 / 0 |
| two at once | 73 | 64 | 10.0 / 41.0 | 12.8 / 48.3 | 8 / 428 |
| vanish | 12 | 9 | 11.4 / 23.0 | 15.4 / 44.2 | 70 / 304 |
| wipe | 14 | 12 | 5.5 / 23.8 | 7.1 / 60.4 | 10 / 64 |

### At e4334f6

Over all 326 recoveries, **resuming took 11.2 / 120.5 s, and regaining progress 13.6 / 279.6 s**, on overloaded virtual machines. Seven of its 15 trials were varied,
and those have more jobs to wait for, so these figures do not compare with the earlier ones.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s | steps redone |
|---|---|---|---|---|---|
| corrupt | 12 | 8 | 6.7 / 52.2 | 10.6 / 52.2 | 4 / 504 |
| cut_all_but_ledger | 8 | 6 | 8.3 / 15.6 | 10.2 / 18.0 | 84 / 558 |
| cut_ledger | 7 | 4 | 16.0 / 40.9 | 27.1 / 58.8 | 40 / 340 |
| cut_link | 5 | 4 | 10.7 / 21.5 | 12.9 / 21.5 | 3 / 80 |
| damage_wire | 6 | 4 | 11.7 / 21.0 | 17.0 / 102.2 | 70 / 143 |
| drain | 2 | 2 | 3.6 / 5.8 | 4.2 / 6.9 | 80 / 160 |
| fill | 3 | 3 | 3.6 / 4.6 | 5.6 / 8.4 | 62 / 200 |
| hang_allocator | 1 | 1 | 19.7 / 19.7 | 24.3 / 24.3 | 60 / 60 |
| hang_any_thread | 9 | 9 | 7.9 / 15.6 | 9.6 / 15.6 | 100 / 470 |
| hang_busiest_thread | 5 | 5 | 16.1 / 17.6 | 16.3 / 17.6 | 20 / 40 |
| hang_coordinator | 1 | 1 | 1.5 / 1.5 | 2.0 / 2.0 | 2 / 2 |
| hang_disk | 8 | 7 | 21.1 / 32.1 | 22.6 / 32.7 | 8 / 73 |
| hang_store | 2 | 2 | 23.9 / 28.5 | 30.2 / 31.8 | 130 / 260 |
| isolate | 6 | 4 | 11.8 / 34.7 | 18.5 / 39.9 | 130 / 213 |
| kill | 30 | 27 | 7.9 / 38.7 | 13.0 / 39.3 | 14 / 308 |
| more than two | 49 | 33 | 10.2 / 34.9 | 11.3 / 50.4 | 28 / 2573 |
| one_way | 9 | 7 | 14.6 / 28.3 | 18.5 / 28.3 | 12 / 265 |
| one_way_calls | 5 | 5 | 11.3 / 19.5 | 19.5 / 42.7 | 6 / 184 |
| pause | 21 | 18 | 13.2 / 46.7 | 15.9 / 116.1 | 5 / 320 |
| roll_back | 10 | 9 | 6.0 / 20.6 | 7.6 / 279.6 | 2 / 140 |
| rot | 12 | 11 | 6.8 / 24.9 | 12.0 / 24.9 | 24 / 486 |
| slow_disk | 9 | 7 | 25.9 / 120.5 | 28.0 / 124.1 | 20 / 780 |
| stop_etcd | 6 | 5 | 9.4 / 41.9 | 9.4 / 98.8 | 20 / 240 |
| throttle | 1 | 1 | 5.4 / 5.4 | 9.3 / 9.3 | 6 / 6 |
| two at once | 66 | 55 | 11.7 / 50.1 | 13.4 / 56.5 | 28 / 376 |
| vanish | 22 | 17 | 13.8 / 45.2 | 17.5 / 65.4 | 106 / 1553 |
| wipe | 11 | 9 | 12.5 / 68.1 | 16.6 / 84.3 | 70 / 240 |

### At ea2b036

Over all 277 recoveries, **resuming took 7.0 / 44.0 s, and regaining progress 8.2 / 146.3 s**, on an overloaded host.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s | steps redone |
|---|---|---|---|---|---|
| corrupt | 10 | 9 | 2.1 / 14.4 | 4.5 / 14.4 | 6 / 144 |
| cut_all_but_ledger | 10 | 10 | 8.7 / 16.6 | 11.1 / 18.4 | 21 / 100 |
| cut_ledger | 9 | 7 | 9.7 / 23.9 | 9.7 / 27.3 | 0 / 80 |
| cut_link | 7 | 7 | 9.5 / 28.7 | 10.0 / 28.7 | 8 / 120 |
| damage_wire | 7 | 7 | 2.0 / 18.2 | 2.0 / 18.2 | 1 / 252 |
| drain | 4 | 4 | 2.6 / 4.2 | 2.8 / 5.1 | 12 / 40 |
| fill | 11 | 11 | 3.4 / 9.9 | 4.6 / 12.7 | 100 / 260 |
| hang_any_thread | 8 | 7 | 4.5 / 25.8 | 7.8 / 26.6 | 10 / 270 |
| hang_busiest_thread | 3 | 3 | 14.4 / 14.8 | 16.8 / 18.5 | 40 / 80 |
| hang_coordinator | 3 | 2 | 7.6 / 11.1 | 8.2 / 11.1 | 40 / 101 |
| hang_disk | 11 | 10 | 14.7 / 19.3 | 16.1 / 21.8 | 11 / 260 |
| hang_store | 8 | 8 | 19.8 / 44.0 | 22.2 / 47.8 | 116 / 180 |
| isolate | 8 | 6 | 10.3 / 23.4 | 11.1 / 24.9 | 2 / 135 |
| kill | 17 | 15 | 3.0 / 13.9 | 4.5 / 146.3 | 38 / 1560 |
| more than two | 26 | 20 | 8.8 / 21.1 | 9.7 / 31.7 | 19 / 342 |
| one_way | 11 | 10 | 7.6 / 19.7 | 9.7 / 20.6 | 60 / 162 |
| one_way_calls | 6 | 5 | 9.0 / 15.6 | 9.5 / 15.6 | 30 / 540 |
| pause | 12 | 11 | 10.4 / 14.3 | 12.3 / 20.2 | 50 / 120 |
| roll_back | 13 | 12 | 3.0 / 14.3 | 4.6 / 14.8 | 0 / 140 |
| rot | 11 | 10 | 2.0 / 8.8 | 2.0 / 13.9 | 0 / 216 |
| slow_disk | 4 | 2 | 16.3 / 21.7 | 16.7 / 25.2 | 65 / 314 |
| stop_etcd | 2 | 2 | 5.6 / 6.8 | 7.7 / 11.0 | 22 / 44 |
| throttle | 2 | 2 | 6.0 / 7.6 | 6.4 / 8.3 | 10 / 20 |
| two at once | 43 | 35 | 7.0 / 21.6 | 7.4 / 22.9 | 20 / 240 |
| vanish | 16 | 13 | 8.7 / 18.1 | 10.3 / 18.9 | 10 / 120 |
| wipe | 15 | 15 | 2.9 / 16.5 | 3.4 / 80.0 | 3 / 120 |

### At 18f75079

Over all 294 recoveries, **resuming took 7.4 / 53.0 s, and regaining progress 8.7 / 164.8 s**, on an overloaded host.
Four took over 60 s to regain their progress.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s | steps redone |
|---|---|---|---|---|---|
| corrupt | 8 | 6 | 2.6 / 6.9 | 2.8 / 12.3 | 12 / 79 |
| cut_all_but_ledger | 12 | 9 | 8.4 / 44.9 | 10.2 / 44.9 | 50 / 180 |
| cut_ledger | 7 | 5 | 10.8 / 22.3 | 19.9 / 62.5 | 22 / 140 |
| cut_link | 6 | 5 | 8.5 / 18.5 | 10.4 / 20.5 | 29 / 290 |
| damage_wire | 12 | 11 | 5.8 / 47.3 | 6.7 / 48.0 | 3 / 80 |
| drain | 4 | 4 | 2.8 / 4.8 | 3.3 / 8.5 | 57 / 150 |
| fill | 8 | 6 | 4.4 / 19.4 | 6.8 / 19.4 | 170 / 1140 |
| hang_allocator | 1 | 0 | 12.2 / 12.2 | 12.2 / 12.2 | 0 / 0 |
| hang_any_thread | 7 | 6 | 6.7 / 13.8 | 6.7 / 13.8 | 0 / 140 |
| hang_busiest_thread | 1 | 1 | 14.6 / 14.6 | 15.3 / 15.3 | 40 / 40 |
| hang_coordinator | 7 | 7 | 7.4 / 20.5 | 8.3 / 31.4 | 40 / 100 |
| hang_disk | 8 | 7 | 17.9 / 38.2 | 20.7 / 41.2 | 154 / 540 |
| hang_store | 5 | 5 | 20.4 / 33.5 | 23.9 / 36.4 | 100 / 216 |
| isolate | 10 | 7 | 9.2 / 25.6 | 10.5 / 79.3 | 4 / 123 |
| kill | 20 | 17 | 2.5 / 29.7 | 3.4 / 29.7 | 6 / 913 |
| more than two | 26 | 19 | 7.4 / 26.6 | 7.8 / 26.6 | 12 / 1765 |
| one_way | 7 | 6 | 14.7 / 25.1 | 14.7 / 29.9 | 3 / 160 |
| one_way_calls | 8 | 8 | 10.2 / 16.6 | 10.9 / 17.5 | 30 / 480 |
| pause | 10 | 10 | 9.7 / 27.5 | 12.1 / 27.5 | 6 / 120 |
| roll_back | 11 | 7 | 2.4 / 10.2 | 3.5 / 10.2 | 40 / 400 |
| rot | 9 | 7 | 3.1 / 11.9 | 3.1 / 11.9 | 1 / 173 |
| slow_disk | 16 | 15 | 19.6 / 53.0 | 22.5 / 139.3 | 50 / 140 |
| stop_etcd | 1 | 1 | 1.5 / 1.5 | 1.5 / 1.5 | 0 / 0 |
| throttle | 5 | 5 | 4.0 / 12.7 | 8.4 / 12.7 | 2 / 90 |
| two at once | 53 | 41 | 7.6 / 38.9 | 9.8 / 164.8 | 6 / 558 |
| vanish | 15 | 14 | 6.9 / 22.3 | 7.0 / 27.9 | 3 / 120 |
| wipe | 17 | 14 | 2.9 / 36.0 | 3.2 / 38.1 | 40 / 210 |

### At 758ce42

Over all 296 recoveries, **resuming took 5.9 / 44.7 s, and regaining progress 6.9 / 126.2 s**, on an overloaded host.

| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s | steps redone |
|---|---|---|---|---|---|
| corrupt | 11 | 10 | 1.2 / 4.3 | 1.4 / 4.3 | 40 / 176 |
| cut_all_but_ledger | 10 | 8 | 9.5 / 32.8 | 10.9 / 33.4 | 56 / 123 |
| cut_ledger | 13 | 8 | 12.3 / 24.7 | 14.7 / 28.2 | 20 / 2160 |
| cut_link | 9 | 7 | 6.3 / 21.5 | 6.8 / 26.9 | 46 / 234 |
| damage_wire | 9 | 8 | 1.7 / 44.7 | 1.7 / 45.3 | 4 / 116 |
| drain | 4 | 4 | 5.0 / 7.4 | 5.0 / 7.4 | 0 / 2 |
| fill | 6 | 5 | 3.7 / 16.5 | 3.7 / 16.5 | 10 / 216 |
| hang_allocator | 1 | 1 | 1.2 / 1.2 | 1.2 / 1.2 | 0 / 0 |
| hang_any_thread | 4 | 4 | 3.8 / 6.1 | 3.8 / 6.1 | 0 / 0 |
| hang_busiest_thread | 4 | 4 | 12.2 / 15.7 | 13.2 / 18.0 | 37 / 66 |
| hang_coordinator | 2 | 2 | 8.0 / 13.5 | 8.8 / 13.5 | 11 / 22 |
| hang_disk | 6 | 5 | 21.1 / 36.8 | 22.6 / 36.8 | 6 / 34 |
| hang_store | 8 | 7 | 19.7 / 35.0 | 21.7 / 40.6 | 66 / 260 |
| isolate | 10 | 9 | 10.7 / 22.7 | 11.2 / 25.0 | 30 / 176 |
| kill | 22 | 20 | 1.3 / 15.1 | 1.4 / 15.1 | 4 / 80 |
| more than two | 36 | 32 | 7.6 / 36.1 | 9.1 / 36.1 | 6 / 120 |
| one_way | 6 | 5 | 10.3 / 13.3 | 12.4 / 13.4 | 7 / 60 |
| one_way_calls | 9 | 8 | 6.2 / 33.0 | 9.4 / 35.2 | 26 / 240 |
| pause | 11 | 8 | 10.1 / 24.4 | 10.1 / 26.4 | 4 / 112 |
| roll_back | 8 | 6 | 2.0 / 9.8 | 2.0 / 13.3 | 3 / 626 |
| rot | 11 | 9 | 1.0 / 5.6 | 1.0 / 5.6 | 6 / 71 |
| slow_disk | 5 | 4 | 20.2 / 32.2 | 27.5 / 50.4 | 44 / 106 |
| stop_etcd | 2 | 2 | 6.2 / 8.1 | 6.2 / 8.1 | 0 / 0 |
| throttle | 2 | 2 | 3.1 / 4.8 | 3.1 / 4.8 | 0 / 0 |
| two at once | 47 | 40 | 3.9 / 29.2 | 4.6 / 126.2 | 32 / 964 |
| vanish | 19 | 15 | 9.9 / 28.2 | 11.7 / 28.2 | 6 / 320 |
| wipe | 21 | 19 | 1.0 / 22.4 | 1.7 / 22.4 | 6 / 120 |

The three slowest to regain their progress were jobs that need all seven nodes. While a node is away, the checker counts such
a job's 60 s from the healing. A node that has hung may stay away for half a minute after it is well.

## A summary of the runs up to e27441a8

The manual carried this summary until it was shortened.

In [the latest runs](promises-checked-again.md#the-last-fixes), of 851 faults under 1,560 jobs, no answer was wrong and no job or result was lost. But promises about time were broken: some jobs stood for up to 145 s,
most after making way for another; submissions waited up to 131 s; and one repair took 155 s. No full soak of 500 faults has been run since the bugs were fixed.

[On one host](../decisions/exchanges.md), `strip`'s 32 members spent 0.2% of their time writing checkpoints. With
sending them to other disks, at about 3.5 CPU s/GiB, that is under 1% of the CPU. The cost depends on the plan: on 12 nodes each
of its checkpoints was three times as large. A checkpoint takes 1.34 times its size on disk, given eight holders.

**The soaks.** `make soak` strikes clusters of seven nodes with at least 500 faults while clients run jobs, and checks what they saw against the promises.
[Shorter runs on the fixed code](promises-checked-again.md) are in the journal. The latest full one, before the fixes, had **532 faults under 3,265 jobs, and three violations**: a job that had made way resumed late, a new one started late,
and one run of 8 s had no checkpoint. Every job ended, the largest error was 2e-12, and no node was seen above 98% of its cap.
[The journal](soaks.md) lists every run, with the violations that earlier ones found. None has had a wrong number that a client could not detect, or progress that went back.
In [one](soaks.md#what-the-soak-at-1e651a6-found), a defect that has since been mended left the ledger waiting for `harrow recover`, and a job unfinished.

**Under the night.** `python -m tests.faults.night` makes the same check while 512 small nodes on one host run [the *night*](../../bench/README.md), a benchmark of 40 jobs that imitates a night's queue. [The latest two runs](soaks.md#under-the-night) had
**52 kills, pauses and old or empty disks under 239 jobs, and no violation**. The slowest job resumed after 13.6 s.

**On separate machines.** [The same check](../../tests/faults/README.md#on-other-machines) runs on virtual machines, where a power loss drops unsynced writes, clocks are skewed and machines are destroyed.
The latest run, on 16 machines, had **15 faults under 1,377 jobs, 307 of them the night's, and no violation**. After the failure of two machines, the slowest job resumed in 16.8 s.
Two runs lost their checkpoints when six machines were cut off, which is beyond the model. [The journal](faults-on-machines.md) lists every run, and what such runs cannot show.
