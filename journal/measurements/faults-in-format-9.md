# Faults against the control plane of format 9

These runs were checked independently of the code. They aim at what format 9 changed: the collector, copied folders, the grace, the change of plan, and the salvage.
Two or three clusters shared four cores, on a host of 32 with a load of 45 to 480. So the answers count, and the times say little.

## What was promised

| change | promise | judged by |
|---|---|---|
| A file goes only on a record | No accepted job, result or checkpoint loses a file that it needs. | All runs; [Z2](../bugs/Z2-an-abandoned-job-with-a-result.md) |
| Copied folders | Two old copies cost nothing. A copy of the whole cluster restarts by itself. | Seeds 904 and 908 |
| The grace follows the save | A node that exits with 0 has cost no job anything, and its disk can go. | Seeds 902, 906 and 908 |
| Gangs that save, the memory floor | Only work since the checkpoint is redone. No node exceeds its cap. | All runs, but none had a plan that wishes for more nodes than its floor |
| Format 9 | A cluster of a5aaf695 rolls host by host, and its jobs go on. | Seeds 901 and 906 |
| A change of plan | The job is paused with a reason. Progress never goes back, and the result is the exact plan's. | Seeds 901, 902, 904 and 908; [Z1](../bugs/Z1-a-dead-node-made-a-result-inexact.md) |
| A salvage | `recover` exits with 1, and brings back all that live nodes hold. | Seeds 902, 904 and 908, and the second checker |

## The runs

| seed | episodes | faults | jobs | new plans | violations |
|---|---|---|---|---|---|
| 901 | A varied trial that rolls from a5aaf695, with faults at the fallback before and after | 14 | 230 | 3 | 0 |
| 902 | Each episode at a job that needs a plan, a recovery, notices; real states | 12 | 112 | 11 | 0 |
| 904 | Copied folders, a recovery from a log, a stream of preemptions | 14 | 43 | 8 | 0 |
| 906 | Four of seven nodes upgraded, then kills, a blackout, backups and a notice to all, then the rest; real states | 15 | 101 | 0 | 3 |
| 908 | As 902 and 904, after the fixes | 17 | 86 | 10 | 0 |
| 11 | The second checker, on nine nodes: notices, two recoveries, backups, bad disks; 26,151 requests | 53 | 347 | not counted | 0 |

In 125 faults under 919 jobs, no answer was wrong, no job or result was lost, and no progress went back. No request for a new plan was refused.
A job that is accepted before the format rises stores no upload. So 62 jobs of seed 901 and 48 of seed 906 had two files where the checker wants three, all before the last node was upgraded. They are not counted above.

The violations of seed 906 came at a load of 200 to 480:

- A node that still ran a5aaf695 exited with 3 after 25 s, with five shards left. That is [N1840](../bugs/N1840-shards-left-at-the-end-of-the-grace.md). No node of format 9 exited with 3.
- One job stood for 130 s, and later for 83 s. It had made way in a full cluster, as in [N1031](../bugs/N1031-waits-in-a-full-cluster.md), both times under an allocator of a5aaf695.
  In between it got nodes three times, and was recalled before it ended a step. Of the second wait, 37 s were one slow step. The run was not repeated on idle cores.

## The changed tests

| test | verdict |
|---|---|
| The harness's grace of 25 s | It was the old default, but left the new one untried. The harness runs at the default again, and still wants an exit within 60 s. |
| The aim `large_commit` | Eased by mistake. It waited for a fourth file, but only three nodes hold the upload. It now leaves the upload out of its count. |
| `roll_back` without the birthmark | As strict, since the node is told nothing. Copies that it can notice had no episode, and now have three. |
| Three files at acceptance | Stricter. |
| N1527's expected failure | Rightly removed for the default grace. No test on real processes has a save that outlasts 25 s, so only `Grace.*` and the simulator cover it. |
| The collector's tests | Each old case has a successor, or a guard that is gone. One protection was lost, which is Z2. |
| The simulator's checker | As strict. It lets the write that ends a need come from outside the coordinator's epoch, and adds four rules. |
| The Slurm mock | Stricter: `SLURM_LOCALID` is set only within a task. |
| The exit code of `recover` | The checker now excuses the doubt about logs at any size of cluster, as the documents do. Any other doubt is still a violation. |
| `ALastBackup.FailsIfItsNodeIsTooOldToCloseTheCluster` | Rightly removed: it needed a node of format 7. |
