# Measured rates, and predicted times

Nodes planned with fixed rates, and [on separate machines](../measurements/separate-machines.md) their predictions were 3 to 8
times too short. The aim was 25%, there and over loopback, for the first job of a new cluster too.

## Where the rates come from

| option | |
|---|---|
| refit the constants | They would be stale with the next kernel, and wrong on the next cluster. Only reasoned about. |
| learn from finished gangs | The first job gets nothing, and in a night a gang's time mostly shows who shared its cores. Only reasoned about. |
| measure when a job is submitted | It adds a second to a job that may take four. Only reasoned about. |
| **survey each idle host, with the engine's own kernels and transport** | 0.6 to 0.9 s on one host, whether it has 8 nodes or 1,000. |

`harrow up` waits for the survey. Otherwise the first job would cut it short, and its 17 MiB would show as
the peak of a job whose bound is less. On a quiet host 32 nodes are then ready in 2.5 to 2.7 s, and 1,000 in 6.6 s.

## How to time a network

Commit 8b65225 tried four ways on two-core machines. MB/s each way, median (least) over the machines, beside
what the jobs then did on the same ones. The three smaller clusters ran side by side.

| machines | streams to all, running freely | rounds, all to all | one link, in a ring | `strip` sent | `fat` sent |
|---|---|---|---|---|---|
| 8 | 228 (180) | 122 | 97 (76) | 108 | 43 |
| 8 others, one thread | 222 (189) | 201 | 118 (94) | 108 | 41 |
| 16 | 261 (189) | 205 | 66 (61) | 147 | 56 |
| 32 | 245 (184) | 184 | 68 (31) | 130 | 41 |

- Free streams hide a bad link, since the others take up its share: the first 8 read as well as the second. Rounds
  keep the pace of the worst member or link, as an exchange does. They were kept.
- Beside free streams, a kernel kept 12 to 29% of its speed. In rounds, computing and traffic simply added up:
  each second of traffic cost 1.0 to 1.25 s. That is
  `network_load`, and an operation takes max(computing + load × traffic, first block + traffic).
- We expected one network rate to do. It made `fat` 33% too short on 16 machines, and more on 32. A multiply
  then waited for only 1.5 to 1.9 peers at a time, so one link's rate is measured too, and limits it.

## Keeping plans steady

On this host, with ten busy threads for each core, the survey read a network of 55 MB/s; quiet, such a host reads
520. So the search sees measurements only on several hosts, only beyond a factor of 3, and rounded to powers
of two. Scheduling keeps the times that the plan was made with. Only the prediction uses the figures as they are.

The wrong guess was that true rates would give better plans. Seconds, all predicted with the same measured rates:

| machines | workload | searched at the nominal 1.5 GB/s | at the measured rate, rounded |
|---|---|---|---|
| 8 | `strip --small` | 26.5 | 29.2, with four times the flops |
| 8 | `deep` | 14.9 | 18.6, with more bytes |
| 16 | `strip` | 78.8 | 76.4 |
| 32 | `deep` | 3.6 | 4.2 |
| 32 | `fat`, whose order is given | 66.1 | 51.2 |

The order search counts bytes too roughly to trade so many flops for them, but the layout counts them well. So
layouts use the measured rate, and orders are never weighed by a link slower than the nominal one.

## Predicted against measured

Predicted over measured `running_seconds`, less one; each from a single run, on new clusters and seeds.

| machines | | `strip` | `fat` | `deep` | `strip-3 --small` | `compact` |
|---|---|---|---|---|---|---|
| 8 | 1e2bb57 | +23% | −3% | −9% | +30% | |
| 16 | | +24% | −10% | +1% | | |
| 32 | | +24% | +6% | +27% | +7% | −37% |
| 8 | c21b8db | −3% | −22% | +1% | +18% | |
| 16 | | +3% | −8% | 0% | | |
| 32 | | **+29%** | +24% | +22% | +14% | −35% |

The model was fixed on AMD machines, and these were much faster. On them the probe of `network_load` always
read over its bound, so there the load is a constant and no measurement. The bound was 1.5 in the first three
rows, and was lowered to 1.3 on seeing them. The miss on 32 came with a survey that read 258 MB/s, where the one
before had read 315 on the same machines. One second of timing is that noisy; the job's time changed by 2%.
`compact` takes 0.4 s, and is 0.15 s short.

On one host, over loopback:

| cores | nodes | | `strip` | `fat` | `deep` | `strip-3 --small` | `compact` |
|---|---|---|---|---|---|---|---|
| 32 | standard | 978b4b0 | −14% | +25% | −29% | −7% | 0% |
| 8 | standard (`strip`: 16) | c21b8db | −36% | −17% | −34% | −38% | −25% |
| 8 | standard (`strip`: 8) | after that | −23% | −12% | −28% | −31% | −14% |

After the first row we guessed that nodes which share a core fill each other's waits, and lowered the load for them.
The second row refuted that, and it was taken out. The probe's messages stay in cache and a job's do not, which
may be why loopback needs the higher bound, now 1.6. `strip --small` then came out at +1% on 32 nodes and −27% on 8. So on one host
predictions still run short, `deep` always by about 30%. The 32-core host was not measured again.

## Not done

- A survey on a host that other programs keep busy reads low, and predictions are too long until the next, 15
  minutes later. A host that is never idle is never measured, and counts as the others do.
- Nodes of one host share one record. Their disk is timed by one of them alone.
- One node that cannot take part spoils its group's survey each time, as when its cap leaves 8 threads no room (32 MiB).
- The prediction is for a job alone, and leaves out checkpoints, failures and the queue.
- A pinned network rate is taken to hold for one link too, and to cost its full time in computing.

## Why the probe read a third to a half of plain TCP

On [96 machines](../measurements/the-heavy-night.md) the survey read 118 MB/s, where plain TCP carried 233 at the median machine, and 132 at the slowest. A round ends with the slowest of its 32 members, so every host was given that one's rate.
A gang's prediction then took the slowest of its hosts again. Exchanges were predicted 1.8 times too long, and large jobs wished for more nodes than they needed to resume in time.

Each member now times its own part of a round. MB/s at the median machine:

| | 14 machines | 96 others |
|---|---|---|
| plain TCP, all to all | 272 | 275 |
| whole rounds, as before | 160 to 184 | 126 |
| what a member receives between a quarter and three quarters of a round | 350 | |
| **what it sends and receives, from the start until three quarters of its messages are done** | | 224 |

Nodes of 4 GiB, whose rounds are longer, read 298 on those 96 machines. On 499 others the survey read 251, where plain TCP carried 224 with all sending at once. So it now reads within a fifth of plain TCP, on either side.
The third row read too high, since members received ahead of their own sending. Within one host the rounds stay as they were: its nodes share their cores, so the last of them tells the host's pace.
