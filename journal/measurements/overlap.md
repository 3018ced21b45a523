# Where links stand idle

[The large runs](large-run.md) took 1.55 times as long as their sending, stood still for 4 to 8% of their time, and were predicted 1.5 to 1.8 times too long.
[On small machines](separate-machines.md#against-fe8854a) `strip` had become slower. To see why, every member logged when each exchange began, when its last block was computed, and when it ended;
and every sender logged what TCP told it. One build had a switch for each suspect.

**On links of a fixed speed a job now takes 1.2 times as long as its sending, where the aim was 1.15.** A short job on faster machines, much of which sends nothing, took 1.7 times.
Gangs stand still for about 0.1% of a job. The last prediction for large nodes was 10% short, and its time left within 24%.

All runs were on virtual machines with TLS, whose links are tunnels on their own cores. Each figure is from one run unless it has a range. Times are `running_seconds`, with `verify=False`.

## Small nodes

A norm of 12 × 30 on 32 machines of two cores, with `--memory 512MiB --threads 2 --checkpoint-seconds 5`. The two columns are different sets of machines. The first gives the seconds from the first exchange to the last.

| | first set | second set |
|---|---|---|
| as it was | 7.4 (7.3 to 8.1; six runs) | 7.1 (7.0 to 7.3) |
| no bound on bytes in flight | 6.9 (6.7 to 7.0) | 6.3, 6.7 |
| windows of at least 256 KiB | 7.2 (7.0 to 7.4) | |
| Cubic, not BBR | 7.3 (7.2 to 7.5) | |
| one stream for each link; one thread for all | 8.0; 7.8 | |
| 64 MiB more in the pool | 8.6 | |
| **windows as they are now** | | **6.7** (6.4 to 8.2) |
| those, with 100 ms in flight | | 6.4 |
| those, with no checkpoint | | 5.9 (5.6 to 5.9) |
| and with no vote on checkpoints after each exchange | | 5.9 (5.7 to 7.1) |

**[The send windows](../decisions/bulk-and-control.md) were the cause.** They shrink to the latest rate when a packet is lost. But nine in ten of the repeated packets had arrived after all: TCP had only probed for a late answer.
So the link nearly always counted as congested, and each pause between exchanges shrank the windows for the next. Now such repeats are left out, and the rate is taken only over the time in which there was something to send.

What is left is not idleness that a schedule could fill:

- **The gang keeps the pace of its busiest machine.** Its two cores were 90% busy, and the median machine's 62%. One machine ended half of all exchanges. The block map follows the speed of computing alone,
  so that machine, whose tunnel was the slow part, was even given more. Weights that follow the links too are the next idea, though real links differ less than tunnels do.
- **Checkpoints take 12%** when they come every 5 s. A small node has no [valleys](../decisions/resume-time.md), so it saves the tensor at its widest. In the runs whose checkpoint fell at a quarter of that size, it cost a tenth of a second, not 0.8.
  A valley every few seconds would do, but the planner does not know the interval.

## Against fe8854a

Both commits' clusters stood on the second set, and ran in turn with seed 1. The older one does the same work for either form of `strip`.

| | from submitting to the answer, s | running | predicted |
|---|---|---|---|
| fe8854a: `strip --plain`, and `strip` | 51.3, 52.8 | 49.3, 50.6 | 72 |
| `strip --plain` | 29.6, 32.0, 32.1 | 27.1, 27.9, 29.7 | 29 |
| `strip` | 52.0, 56.6 | 48.9, 53.9 | 60 |

**The plain strip is 1.6 times as fast, where the aim was 1.8.** It runs 1.77 times as fast, and waits a second or two longer for its plan. The disguised one took 1% less and 7% more than before, which two runs
cannot tell from no change. It sends the same bytes through the same tunnels, so its faster kernels only make it wait longer. Its checkpoints, of 9 to 10 GB in all, are what could still be saved.

## Large nodes

Eight machines of four cores, with `--memory 13GiB --threads 4`. *Sending* is a member's bytes, shards included, at the link's rate.

| norm | link, MB/s | checkpoints | s | sending | computing | over the longer |
|---|---|---|---|---|---|---|
| 14 × 15, 39 GB | capped at 225 | 1 | 122, 124 | 100 | 37, 42 | 1.22, 1.24 |
| 14 × 24, 17 GB | capped at 225 | 2 | 148 | 121 | 43 | 1.22 |
| 14 × 15 | about 335, as the cores allow | none | 75, 81 | 63 | 46, 52 | 1.20, 1.28 |
| 14 × 15 | the same | 2 | 91, 92 | 71 | 50 | 1.28, 1.29 |

In the second row an exchange in the middle of the lattice takes 9.1 s, which is 1.09 times its bytes at the cap, headers and all. So computing is hidden wherever there is something to send. The rest is at the two ends of the sweep,
where products of a few seconds send nothing, and in the first exchange, which touches the pool for the first time. On machines of eight cores those products are a larger part of a short job: 83 s, with 48 of sending.
To hide them, a phase would have to begin on a part of its input, while two exchanges share the pool. That changes the memory bound and the proof against deadlock, and was not tried.

**Tried, and not kept: lockstep.** In the rehearsals on 16 machines one member had sent at half the others' rate, and ended 10 s after them. So receivers were made to stay within a 32nd of the exchange of their slowest peer.
The last member then ended 0.15 s after the median one, not 0.5, but the exchange took as long as before. No member was starved on eight machines, with or without it.

**Not mended:** a transfer that starts while others hold a queue of 30 ms keeps its first small window. The repair of a checkpoint ran at 1 to 2 MB/s a stream beside an exchange.

## Standing still, and resuming

A phase that follows a valley needs the whole pool, so a checkpoint's pieces must leave it. They were spilled only once the free room was nearly gone, and computing then waited for the disk.
Now a phase tells the pool at its start how much it will need. With a checkpoint every 30 s, the share of standing still fell from 1.0% to 0.1% in a job that took as long. With 4 GiB a node,
on six machines of eight cores, the member that we read stood for 0.1 s at each checkpoint, and never waited for a spill.

One of those six was destroyed, with the allocator on it. The checkpoint had 4.06 GiB for each of the other five.

| seconds after the loss | |
|---|---|
| 6 | The gang is given up. |
| 10 | The new one has formed. |
| 20 | It has read the checkpoint, at 440 MB/s each, and is computing. |
| 24 | The member that we read has computed all its blocks. |
| 63 | The phase's exchange, of 14 GB for each member, is over. Only now does its first step count as complete. |

**So by Harrow's own measure the aim of 30 s is missed.** The plan had warned of that. A checkpoint in a valley is followed by the widest exchange, and links of 340 MB/s need 42 s for it; no faster restore would help.
Only more nodes or faster links do. We kept the measure. This job was stopped at 97%, so its answer was not checked.

While a large member reads its checkpoint, another thread now has the system supply the pool's pages. In the rehearsals the first phase after a restore had spent half of its cores on page faults.

## Predictions and time left

The survey was wrong about large nodes in three ways.

| what it did | what it read | now |
|---|---|---|
| Its rounds had 32 MiB in each of four turns, whatever the node. | 240 to 300 MB/s, where jobs reached 580 | A round moves up to a sixteenth of the cap. |
| *Our first mending* let a turn begin only when the fourth before it was over, so one lost packet stopped all links. | 181 and 252, where jobs reached 350 to 390 | Each link keeps its own pace until the round's end: 282, 335 and 397, where the job reached 420. |
| Eight threads shared each small block. | 15 GFlop/s a core in a pass | Each has its own blocks: 78 to 119. |

| machines | norm | s | predicted | time left over the true, from a tenth to nine tenths of the job |
|---|---|---|---|---|
| 8 of 4 cores, capped links (with the first mending) | 14 × 15 | 122, 124 | 137 | 0.82 to 1.18 |
| the same | 14 × 24 | 148 | 161 | 0.91 to 1.01 |
| 32 of 2 cores, as it is now | `strip --plain` | 28 | 29 | 0.86 to 1.27 |
| 5 of 8 cores, with the first mending | 14 × 15 | 89 | 212 | 0.40 to 1.99 |
| **the same, as it is now** | 14 × 15 | 83 | 75 | **0.80 to 1.24** |

One second of timing is noisy, as the three readings show. On the 32 small machines `strip` was predicted 11 to 22% too long, and the norm of 12 × 30 by 28%. In a job's last few seconds the time left was off by up to a factor of two.
The probe of `network_load` now reads 0.4 to 0.5 on eight cores, and no longer its upper bound. The forecast uses 0.5.
