# `strip` and `fat` on separate machines

Loopback hides what it costs to move bytes. So commit 0165921 ran on 8, 16 and 32 two-core virtual
machines, one node each, with the client on another:

    harrow node ... --memory 512MiB --threads 2 --checkpoint-seconds 5
    bench/run NAME --address HOST:PORT --token-file FILE --limit GFLOPS

**Both workloads scale, and both are bound by the network.** The planner's own prediction was about 3.5 times
too short there, until nodes [measured their rates](../decisions/rates.md). [Later runs](#later-runs) are at the end.

## The machines

Their links are tunnels that run on the same two cores, so they are slower and dearer than real ones. The
machines differ, and the same machine varies. Each figure was taken once, on all 32 at the same time.

| a machine's | least | median | most | cores busy, median |
|---|---|---|---|---|
| zgemm (`harrow limit`, AVX2), GFlop/s | 76 | 106 | 123 | |
| plain TCP received in a ring, one connection, MB/s | 48 | 192 | 293 | 49% |
| the same, all to all among 8 | 252 | 402 | 515 | 89% |
| the same, all to all among 32 | 203 | 455 | 620 | 90% |
| disk, 256 MiB written and synced, MB/s | 320 | 465 | 757 | |

So a gigabyte sent and one received cost a machine about 4 core-seconds. The limits of the 8, 16 and 32 were
843, 1,646 and 3,373 GFlop/s. The 8 and the 16 were different machines, and ran at the same time.

## Every run

All answers were right to about 1e-14, and no gang was replaced. Most settings ran once; the four runs of one
setting span 6%. The full `strip` was not run on 8, where it would take two minutes. *Waiting* is the compute
thread blocked on the transport. *Computing* is the rest, and includes the time that the tunnel took its core.

| workload | machines | s | of limit | sent, GB | MB/s a machine | computing | waiting | checkpointing | captured, GB |
|---|---|---|---|---|---|---|---|---|---|
| `strip --small` | 8 | 13.9 | 12% | 17.6 | 162 | 51% | 47% | 1.8% | 1.3 |
| seed 1 | 8 | 13.8 | 12% | 17.6 | 164 | 50% | 50% | 0.2% | 0.5 |
| seed 2 | 8 | 13.5 | 12% | 17.6 | 167 | 52% | 47% | 0.2% | 0.5 |
| seed 3 | 8 | 14.4 | 12% | 16.7 | 148 | 42% | 58% | 0.5% | 1.3 |
| `strip --small` | 16 | 7.7 | 11% | 18.6 | 158 | 43% | 57% | 0.2% | 0.3 |
| `strip --small` | 32 | 4.1 | 10% | 19.5 | 160 | 46% | 54% | 0 | 0 |
| `strip` | 16 | 65.0 | 13% | 182 | 177 | 47% | 52% | 0.1% | 3.0 |
| `strip` | 32 | 36.2 | 12% | 188 | 166 | 44% | 56% | 0.1% | 1.6 |
| no checkpoints | 32 | 35.8 | 12% | 188 | 169 | 43% | 57% | 0 | 0 |
| one thread | 32 | 36.4 | 12% | 189 | 166 | 51% | 49% | 0.1% | 2.4 |
| `fat` | 8 | 85.9 | 29% | 46.8 | 68 | 60% | 39% | 1.4% | 6.3 |
| `fat` | 16 | 45.3 | 28% | 63.4 | 88 | 64% | 36% | 0.6% | 2.9 |
| `fat` | 32 | 28.5 | 22% | 78.1 | 86 | 54% | 46% | 0.1% | 1.7 |
| no checkpoints | 32 | 26.6 | 23% | 78.1 | 92 | 57% | 43% | 0 | 0 |
| one thread | 32 | 31.2 | 20% | 78.1 | 79 | 56% | 44% | 0.1% | 2.3 |
| `fat --small` | 8 | 9.3 | 66% | 0 | 0 | 100% | 0 | 0 | 0 |
| `fat --small` | 16 | 5.8 | 54% | 0 | 0 | 100% | 0 | 0 | 0 |

With 512 MiB the planner cuts `fat --small` into 16 slices that each fit one node. That was not intended, but
it makes a control: with nothing to send, a node multiplies at 91 to 98 GFlop/s. In the full `fat` it does 43 to
51 while it is "computing".

## What they show

- **`strip` is bound by the network.** Whatever the size, a machine sends 150 to 180 MB/s, and halving the compute
  threads changes nothing. On 32, a machine spends 35% of its cores in the kernel and 16% in user code. Four
  times the machines are 3.4 times as fast.
- **That is only 40% of the median machine's all-to-all rate.** Two causes fit, and these runs cannot tell them apart.
  A gang keeps the pace of its slowest member: on 32 the busiest machine's cores were 81% busy and the median's 55%,
  and the host withheld up to 13% of a machine's time. Or few connections are busy at once: one alone carries 192 MB/s.
- **`fat` is bound by the network too, but less.** Its arithmetic alone would take 6.1 of the 28.5 s on 32, and a
  second thread gains only 9%. Its bytes grow with the gang, so four times the machines are 3.0 times as fast.
- **Checkpoints every 5 s cost 1% on `strip` and 7% on `fat`**, from one pair of runs each on 32, so within a few
  points. The share in the table counts only the capture; spreading it uses the links in the background.

## Predicted against measured, with fixed rates

A node then planned with fixed rates: 60 GFlop/s a core, and a link of 1.5 GB/s. The first prediction is that plan's
`node_seconds` over the gang. The others are from `harrow plan --core-flops 53e9 --disk-rate 460e6 --network-rate R`,
which plans again, and may choose a slightly different order.

| workload | machines | measured, s | by the node | at 400 MB/s | at 190 MB/s |
|---|---|---|---|---|---|
| `strip --small` | 8 | 13.9 | 3.8 | 7.8 | 14.1 (+2%) |
| `strip --small` | 16 | 7.7 | 2.0 | 4.2 | 6.9 (−10%) |
| `strip --small` | 32 | 4.1 | 1.1 | 2.2 | 3.9 (−5%) |
| `strip` | 16 | 65.0 | 18.8 | 39.9 | 70.5 (+8%) |
| `strip` | 32 | 36.2 | 9.9 | 22.3 | 38.7 (+7%) |
| `fat` | 8 | 85.9 | 28.3 | 42.6 | 59.4 (−31%) |
| `fat` | 16 | 45.3 | 14.4 | 23.4 | 34.6 (−24%) |
| `fat` | 32 | 28.5 | 8.0 | 13.5 | 20.4 (−28%) |
| `fat --small` | 8 | 9.3 | 6.5 | | |
| `fat --small` | 16 | 5.8 | 3.2 | | |

The aim of 25% is missed. Given the rate of one connection, the model has `strip` within 10% and `fat` about 28%
short; but that rate was chosen from two after seeing the results. The model charges no processor time for bytes,
and knows no slow member.

## Later runs

The same commands, on other machines of the same kind. One run each; all answers were right, and no gang was
replaced. Seconds are `running_seconds`. *Peers* is the median member's figure in the gang's `waits`.

At commit 8b65225, on AMD machines of 60 to 103 GFlop/s:

| workload | machines | s | sent, GB | computing | waiting | checkpointing | peers |
|---|---|---|---|---|---|---|---|
| `strip --small` | 8 | 20.3 | 17.6 | 44% | 55% | 0.8% | 2.8 |
| `strip` | 16 | 77.5 | 182 | 51% | 49% | 0.2% | 7.0 |
| `strip` | 32 | 45.3 | 188 | 49% | 50% | 0.1% | 9.9 |
| `fat` | 8 | 112.9 | 39.2 | 57% | 41% | 1.3% | 1.5 |
| `fat` | 16 | 59.9 | 54.0 | 57% | 43% | 0.8% | 1.9 |
| `fat` | 32 | 62.2 | 82.2 | 27% | 73% | 0.3% | 1.6 |

Waiting by member tells the two causes apart:

- **`strip` waits for a slow member.** On 32, all 31 others waited most for the same one, which itself waited 12 s
  against the median's 23. A third of all waiting was put down to it. Enough links were busy.
- **`fat` had too few links busy.** One link carried 31 to 88 MB/s on 32 machines, and all together 184. Every
  member waited 40 to 49 s, and 32 machines were no faster than 16.

At commit c21b8db, with a streamed multiply and larger link buffers. **These machines were faster** (their survey
read 2 × 119 GFlop/s, with a better kernel, and 258 to 330 MB/s, against 2 × 34 and 122 to 205), so the two tables do not measure a gain.

| workload | machines | s | sent, GB | computing | waiting | checkpointing | peers |
|---|---|---|---|---|---|---|---|
| `strip` | 8 | 95.7 | 163 | 43% | 56% | 1.7% | 3.0 |
| `strip` | 16 | 54.8 | 175 | 48% | 50% | 2.5% | 5.0 |
| `strip` | 32 | 28.4 | 189 | 55% | 44% | 0.4% | 6.4 |
| `fat` | 8 | 33.5 | 24.6 | 64% | 35% | 1.3% | 1.4 |
| `fat` | 16 | 24.0 | 39.5 | 55% | 44% | 0.6% | 1.6 |
| `fat` | 32 | 12.7 | 54.3 | 63% | 37% | 0.1% | 1.9 |

The same machines took 84.4, 48.4 and 29.0 s for `strip`, and 32.4, 25.7 and 13.0 s for `fat`, at commit 1e2bb57 and
on other seeds. On 32, `strip` still waits most for one member, and `fat` for under two peers at a time.

`strip` sends 13 bytes for each 1,000 flops. On links like these, only a layout that sends less can bring it near
the limit: even at 455 MB/s, its 188 GB would take 13 s on 32 machines, against 4 s of arithmetic.

## Against fe8854a

Both commits' clusters stood on the same 32 two-core virtual machines, with TLS and the options above, and ran in turn. The newer one is 90ec151, with `--verify no`; fe8854a had
its defaults. Seconds are from submitting to the answer: medians and ranges of seeds 1 to 3, or one run. All answers were right to 5e-14.

| | commit | s | running | planning | sent, GB | TFlop | predicted running |
|---|---|---|---|---|---|---|---|
| `strip --plain` | fe8854a | 55.9 (54.5 to 56.5) | 53.4 | 1.8 | 168 | 13.9 | 58.1 |
| | 90ec151 | 36.7 (35.2 to 37.3) | 31.7 | 4.5 | 84 | 3.5 | 29.9 |
| `strip`, one run | fe8854a | 53.5 | 51.9 | 1.0 | 168 | 13.9 | 58.1 |
| | 90ec151 | 72.4 | 59.5 | 12.2 | 166 | 13.9 | 68.4 |
| `strip`, checked, one run | 90ec151 | 105.2 | 94.3 | 10.1 | 253 | 28.1 | 109.3 |

- **The plain strip is 1.52 times as fast, where the aim was 1.8.** [In real numbers](../decisions/real-norms.md) it sends half the bytes, so 2 is the most that these links allow. It runs 1.68 times as fast, and planning takes the rest.
- **The disguised strip became slower.** It was planned for 11 s longer, through [a fault that is now mended](../decisions/planner-cliffs.md). It also ran 15% longer, for the same bytes.
  On 32 other machines, seeds 2 and 3 ran for 56.5 and 51.7 s against 50.5 and 51.1, so by 12% and 1% longer. We did not find out why. The bound on
  [bytes in flight](../decisions/bulk-and-control.md), [two streams](../decisions/streams.md) for each link, and [two blocks at once](../decisions/threads.md) are all new, and [were later turned off in turn](overlap.md#small-nodes).
- **Computing and sending do not overlap here.** A member of the plain strip computed for 11 s, and its bytes take 16 s at the survey's 165 MB/s, yet it ran for twice that. The aim was 1.15 times.
  The tunnels compete with the computing: the busiest machine's two cores were over 80% busy, and the median's 57%.
- **The check** took 0.59 of the first run's time. The cost model assumes 0.6.
