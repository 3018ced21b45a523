# Checking the checker

**The problem.** A checker that reports nothing may only be blind. `make mutants` takes one safeguard
at a time out of a copy of the sources, and runs the result under the real checker. It passes only if
the expected violations are reported, and if the real program goes through the same episodes with none.
The edits are in `tests/faults/mutants/mutations.py`; `make test` fails if one no longer applies. We chose
text substitution over compile-time switches so that no way to turn a safeguard off is in the product.

## Results

One full run: seed 1, seven nodes on three cores of a busy host, 7 minutes. A mutant's trial ends as soon
as it is caught.

| taken out | episodes | what the checker said | the real program |
|---|---|---|---|
| the epoch check | a deposed coordinator wakes | `slices_done` fell from 1 to 0 (160 replies went back) | 3 faults, 83 jobs, no violation |
| the third copy | two holders are wiped | 4 jobs were accepted with two copies; one lost its file, and stood still for 64 s | 8 faults, 31 jobs, no violation |
| the progress mark | a gang member is killed | `steps_done` fell from 531 to 419 (33 replies went back) | 3 faults, 29 jobs, no violation |

## Two are masked by a second defence, so both are removed

- **The epoch.** A write must also find the progress record at the revision last seen, which shuts out a
  predecessor from its successor's first write on. With only the epoch gone, three deposed coordinators
  took no progress back. The gap between the claim and that first write is left to the simulator.
  Even with both gone we saw no wrong number: a range's key must still be absent, and a second run of a
  range gives the same sum.
- **The progress mark.** An internal check refuses to write a lower count. With only the mark gone, that
  check restarted a coordinator 218 times in a minute, and clients saw nothing go back before we ended
  the trial.

## The checker was blind at first

A build with neither fence *passed* (3 faults, 33 jobs). On a fairly quiet host the "long" jobs computed
for a second or two, so each had ended before its old coordinator was back, and an ended job refuses
every write for another reason. Now one kind of job, `longest`, has about five times the work, and the
episode `wake_a_deposed_coordinator` heals at the moment when the successor has advanced.

That job has a cost. In the trial with only the epoch gone, a job for all seven nodes waited 67 s for its
first turn behind it, and the checker counted that against promise 4.

**Not shown on a real cluster:** that the checks of answers, lost jobs and stale replies can fail. They have
been seen to fail only on made-up histories (`tests/faults/test_checker.py`).

## A job that takes no checkpoint

Redone work is judged against the checkpoints that a job reports, so a job that took none used to pass. That is how a check's
run went without them unnoticed. `long_jobs_take_checkpoints` adds up the time for which a gang was seen advancing between two
checkpoints, leaving out the time in which a fault could have held one up.

One limit, 15 s beyond the interval, was blind: the mutant `no_checkpoints_in_checks` went unsaved for 8.4 s at most, because no run of the soak
is longer. Sound builds reached 4.7 s at a load of 100, so simply lowering the limit would have raised false alarms. What tells the two apart
is the share of the run: the mutant's stretch was over four fifths of it. So a stretch of three quarters of a run is allowed only 5 s.
That caught the mutant once in six kills and 54 jobs. The margin is thin, and a faster engine will need a longer job to show it.

The test of a loss late in the checking run fails on that mutant too. Its first versions failed on the real program, and were wrong: the planner
marks places for checkpoints by predicted time, so a job of a fraction of a second has few or none, however long a test holds it. The test now pins slow rates.

## Hanging a part of a node

Threads and disks are held with ptrace (`tests/faults/host/tracer.py`), which costs nothing outside the fault and ends when the
tracer is killed. Two other ways were only reasoned about: a frozen file system needs a real block device and leaves processes
that cannot be killed; and a FUSE disk would change the timing of every other episode. The price is that a traced node's other
calls slow down too, and that its threads can be killed. So real disks were [capped on separate machines](../measurements/faults-on-machines.md#the-fifth-run) as well.

The episodes can fail: before the fixes, 4 violations came of 18 such faults. Two of them were a *slow* disk.

The checker had a hole here. A cluster that accepts no job has none that stands still, so only the library's one client could have
noticed. `submissions_get_through` closes it. On old records it reports seed 9702, and nothing in five that had passed.

## Were any fault tests loosened?

Their history was read independently of the code's writing. Only what was committed can be seen.

| change | finding |
|---|---|
| `TestCluster::report` waits for a node to listen (3883f54) | Only the comment was committed, so the race remained. The test was also weak: "missing: A" matches "missing: A, B", when any voter would wait. Now each of the four must name that one voter alone. No fault of the system. |
| The steward's test, when lost voters began to go first (d4343c0) | It follows the new rule, but lost two cases that can still arise: a learner that is no longer needed, and a voter lost while one is ready. Both are back. The rule has a cost: from the removal to the promotion, a power loss with two bad disks needs the operator. |
| The catch-up allowance, 30 to 60 s (d4343c0) | No test's limit changed, but it outlasted a stall of the system instead of curing it, and no test paused two voters. The stall is [cured](ledger-and-voters.md), and a new test fails without the cure. The allowance stays, for a voter that pauses during a join. |
| The simulator's test of resuming (176c773) | Right, and stricter: it struck machines by number, which need not be in the gang. Seeds and the limit of 45 s are unchanged. |
| The simulator's lease, 8 to 10 s (9b56e35) | It is now the real one, which makes that limit harder to meet. |
| The largest gang that is formed, 24 to 16 (54bc663) | Shrunk with no reason given. It is 24 again, and passes. |
| A job for absent nodes (8db6655) | Stricter: it now has to pause, with its figure. |
| Trials no longer limit planning to 0.5 s (33db2e0) | No check changed. It does step round a weakness: a timed budget on a busy host gave a far dearer plan. The limit is [back](../bugs/T2-eased-trials.md). |
| Episodes of hangs join the soak (5128416) | No check, limit or old episode changed, but hangs now take an eighth of the 500 faults, and a seed draws other episodes. Failed seeds were repeated with their episodes named. |
| The simulator's schedules, rearranged to add hangs (246e1a0) | As strict: the old ones keep their seeds, draws, limits and checks. 43 of them also replay with the same log before and after. |
| Simulated nodes mark their full disks (b29d5d8) | Its seeds now replay differently, as the system does. Read independently later: the old seeds, draws and limits are kept. |
| A complex network that loses little ran once, and now runs twice (9455199) | Its answer is checked as before. The demand of one run moved to a network without a hidden symmetry. |
| A gang's range in the status (c74221f) | Seed 9903 could have been excused in the checker. The status was made unambiguous instead. |
| The simulator gains jobs that yield, and uneven nodes (fd28bad, e9a6d22) | As strict: the old schedules keep their seeds, draws and limits. |
| The memory sampler stops at a process's end (a7d2b64) | Made after a run with kills had failed its cap, with 190 MiB for a *killed* node. A dead node has no memory, and live ones are sampled as before. That its pid had been reused is inferred, not proved. |
| Gangs with unequal shares are held to `min_nodes_peak_bytes` (40f4eb1) | A narrower promise, and documented as one: a new deal can pass `peak_node_bytes`. The check of the cap is unchanged. |
| The fault tests run over TLS (3880b23) | As strict: no limit, timing, workload or seed changed, and a failed handshake counts as no reply, like any broken connection. But TLS now meets damaged bytes first, so the soak no longer shows that the checksums would catch them without it. |
| A burst of up to 1,000 jobs became 200 (cc9c5e1) | Cut to save time, not after a failure, but not as strict: `bench/run burst` is in no suite, and checks no cap. It is up to 1,000 again, and at least 200 on a small machine. It passes, in 58 s at a load of over 500. |
| A second owner, throttled nodes and drains join the soak | Three new checks and eight new episodes; no old one changed, and the fixed trials keep their clients. The new episodes take about a tenth of the faults. Read independently: additions only. |
| The simulator gains 1,000 schedules with drains (49148b8) | Additions only. |
| The test of a crawling disk gains a case (3d3cd59) | As strict: the old case keeps its 0.1 s, its limit and its demand for the reason. The simulator's 12 s to find a crawl follow the system's. |
| A new test of spins was aimed at computing, after it failed once (18f7507) | It hid no fault, but dropped the case that had failed: a spin inside a wait. That is a test of its own now, with the same limits but no demand for the reason. The job resumes, in 11 s of the thread's time, and the node withdraws. Both tests count the 60 s in that time, so on a busy host a spin may cost more. |
| The test of leases on few cores loses its mark as unmet | Stricter: nothing else changed. |
| A status hides gangs that have lost a member (c3412c1) | It weakens `drained_nodes_are_left_alone`: a drain and a status now apply one test, so the check still sees a node that is lent again, but not a coordinator that uses one it has given back. The simulator now checks that on the list itself, and catches a coordinator that was changed to do so. The checks of liveness can only get stricter, since a hidden gang neither advances nor excuses. |
| Gates of low rank are split (6ffef0d) | No fault test got easier: each of their circuits names slices or a gang, and so stays whole. The test of intermediates larger than a node asks for whole tensors, to stay as it was. So no fault test runs a split job; two were run by hand with a member killed, and were right. [The night's check](../measurements/soaks.md#under-the-night) now has them. |
| The test of memory bounds waits for the survey of rates (4c881ef) | The test was wrong: on a busy host it counted the survey's buffers, from before the job, against the job's bound. Its bounds, plans and seeds are kept, and where the survey ends within the 10 s that `harrow up` waits, nothing changes. Lost is a case that it met only by chance: a gang that interrupts a survey, and must then be within its bound. No test aims at that. |
| The test of a kill in the backward sweep had an assertion replaced after it failed, and its job shrunk (59eca05, d6cb972, 71a4b60) | The new assertion is right. The old one demanded exactly one resume, but a held member looks slow, so its gang may be dealt again, which is no fault. The bound became stricter: every resume is from the checkpoint that was seen, or a later one. But the smaller job was not as strict. All its snapshots fitted, so nothing was computed again, and it raced its job: in a trial run the kill came at step 515 of 563. It was replaced by one with about 70 times the work, which repeats steps and was struck at step 938 of 1,951. That also strikes the member that holds the sums, and has a second case with no checkpoints. |
| That replacement (1df1cd0), read independently | Stricter. The checkpoint must now lie a quarter further on, the victim is surely a member, and every other assertion stays. The case without checkpoints is an addition, in which the bound on the resumed step is empty, and the answer is what counts. |
| Among mixed nodes, a job may be queued on less room than its largest nodes have (f14a57e) | As strict on equal nodes: the two conditions agree for every count from 5 to 39 nodes. On mixed ones it excuses more, and rightly, since the old one demanded a pause of a job that fitted. The price is a band in which a job that should say *paused* may say *queued*, while others run: 18 of the 203 pairs of a `min_nodes` and up to two absent nodes. It has since been [closed](../bugs/T2-eased-trials.md): the record must prove that the job fits. |
| The test of a result with no room accepts KiB in the reason (510c1d5) | As strict. It still demands the pause, both figures, and the exact answer afterwards, and no unit was ever promised. The job became real, so its sums fell from 1 MiB to 516 KiB. With a complex vector the old pattern still matches. Either way the reason begins "it needs 1 nodes", and names the disk only at its end. |
| The soak's jobs of environments were shrunk after one was never accepted (e8b818a) | **Not as strict:** it steps round a weakness of the system, which is [documented](../../docs/environments.md#limits) but not cured. No check would have reported it, since other clients' jobs got through. Jobs of 540 to 640 tensors were [soaked separately](../measurements/soaks.md#the-runs). The jobs have their old sizes again, and the weakness is [cured](../bugs/C9-running-job-keeps-submissions-out.md). |
| Their check sums each environment against its tensor (0358f81) | An addition. It divides the error by the sum's cancellation, which is sound but lenient. The separate soak did not divide. |
| The test of a crawling disk has one slice (001c9e4) | As strict. With four slices a duplicate could finish the job, correctly, before the disk was diagnosed, so the test was wrong to demand the diagnosis. Its delays, limit and assertions are kept, and the job now has no way round the slow member. Lost is that member's crawl beside other ranges, which only the soak's slow disks now meet. |
| The random networks gain a second generator (`tests/networks.py`) | The old seeds draw the same networks. |

The night's check could not start from 2af962a on, when the driver began to ask for the nodes' caps. No suite runs it, so nothing noticed until it was next needed.

From 3168571 to fe319d9, the fault tests outside `tests/faults` and `src` only gained cases.
Up to 983cf0f, the store's tests only gained cases. So did `tests/test_failing_nodes.py`, except that its
check of memory became `assert_within_caps` (c636f55).
