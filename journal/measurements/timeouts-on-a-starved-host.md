# Three fault tests timed out on a starved host

## 2027-01-10

A full run of the tests on e52e16ed shared 32 cores with a load of 200 to 480. Three fault tests ended with a job still running.
The question was whether the jobs had crawled or stood still, and whether format 9 had made them slower. No fault was found, and no test was changed.

### What the failed run shows

Only the test runner's output was left. The clusters' folders and the trial's records had been removed.

| test | evidence | verdict |
|---|---|---|
| `test_a_paused_job_keeps_its_checkpoint_…` | The gang resumed at step 86, and saved at steps 96, 135, 166, 179, 232, 245, 320, 333, 342, 355, 364 and 367, the last just before the timeout. The job has 1,758 steps. Saves took 2 to 4.6 s, with one due every 0.5 s. | It crawled. |
| `test_every_promise_is_kept[bad_disks]` | Only `accepted_jobs_finish` was broken. `jobs_resume_within_a_minute` held, so the job never stood still for 60 s without an excuse. | It crawled or waited its turn, by inference. |
| `test_large_and_small_nodes_hold_whole_…` | There is no log. The job was `running` with no reason, and its planning had taken over 10 s. | Not known. |

### Is format 9 slower?

One run each, and all passed. The load moved between 15 and 200, so wall times are rough.

| | a5aaf695 | 20b549f8 |
|---|---|---|
| Large and small nodes, on 4 cores | 54.7 s | 54.5 s |
| The paused job, on 4 cores | 50 s, at a load of under 50 | 78 s, while the load rose to 200 |
| That test's job alone, both versions at once on the same 6 cores | 23.9 s, and 59.0 s of processor time | 23.7 s, and 57.5 s |
| `bad_disks`, on 3 cores | 140 s, and 292 s of processor time | 118 s, and 300 s |

The second row looked like a slowdown. The third removes the difference in load, and shows none.

### Starved on purpose

**`bad_disks` on one core instead of three**, at a load of 105 to 270. a5aaf695 failed as in the full run: `6-mixed0-4-needs-most-nodes` "was left running", with no reason. So that failure needs no change of format 9.
In that run a second job was left running too, and the first stayed within step 108 for 108 s after a wipe and a roll-back, which broke the promise of 60 s. After that it advanced in every 30 s.
20b549f8 passed in 231 s, and that job ran for 79 s, against 10 s on three cores. The two runs had different mixes of jobs and plans, so this shows no gain.

**The paused test's job, beside 16 busy loops**, both versions at once. Steps done, and the nodes' processor time:

| | a5aaf695 | 20b549f8 |
|---|---|---|
| 4 cores, after 90 s | 1,020 in 50 s | 606 in 43 s |
| 6 cores, after 120 s | 1,179 in 59 s | 1,377 in 63 s |

Each version was ahead once, and both advanced in every 30 s.
A first try gave each loop a session of its own, on 2 cores. The kernel shares processors between sessions, so the clusters got about 3% of a core, and both jobs were paused, at steps 87 and 56. That says nothing of either version.

### What is left

- Two of the tests take 50 s on a fairly quiet host, and wait 180 s for their job. A host that is about four times slower fails them.
- The failed run made under 2 steps a second, and these trials 7 to 11. Its slow saves may explain the rest, but the disk was not starved here.
- The test of large and small nodes was not run starved.
