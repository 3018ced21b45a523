# The heavy night, on separate machines

## The questions

One machine cannot answer these, since its nodes share cores and send nothing over a link.

1. What does a gang wait for, when jobs take minutes and fill a cluster with one node to a host? Why does the nodes' probe read a third to a half of what plain TCP carries?
   One night on 96 machines gives the table and a trace of every gang. Changes to one gang are then tried on 16 machines or fewer.
2. How much faster is the night than at 37f04efe, on the same 96 machines, in alternation?
3. How does it run at full size, on about 500 machines, with three kills?

## The result

**The night does 1.2 times the jobs an hour of 37f04efe, where the target was 1.8. At full size it takes 3.5 times the limit, where the target was 2.** Every answer of every run was right, to 6e-14.

| target | result | |
|---|---|---|
| 1.8 times the jobs an hour on 96 machines | 1.38, 1.21 and 1.20 in three pairs; 1.22 for the large night | missed |
| Within twice the limit on 499 machines, with three kills | 3.5 times | missed |
| The nights on one host no slower | [0.96 to 1.15 times](the-nights-after-the-speed-work.md), within the noise. Two ran only small, and later commits were not timed. | met as far as timed |
| The forecast's production night no slower | [8,023 s against 8,166](../decisions/ending-together.md) | met |

All machines were shared virtual ones of two cores, with one node each, TLS and default settings. Their links are tunnels on those same cores. Their speeds differ by a factor of two, and change from minute to minute.
**So none of these gains has been shown on real links.** Fewer bytes and fewer regroupings should help there too. Dealing blocks helps only where machines differ.

    harrow node --memory 512MiB --threads 2 --rack RACK --certificates DIR --voters ...     # or 4GiB, for --large
    python -m bench heavy --address ... --link-rate MBS --time-table FILE --statuses FILE

**The limit** is the night's bytes at the rate of plain TCP, all to all in groups of eight on all machines at once (`python -m bench.links`). That was 275 MB/s at the median of the 96 machines, and 109 GB/s in all on the 499.
The bytes are those that the run's own plans sent, so the limit falls when plans improve. The nodes' probe [read half of that, and no longer does](../decisions/rates.md#why-the-probe-read-a-third-to-a-half-of-plain-tcp).

## The pairs

On one set of 96 machines, in this order. Each cluster was started anew.

| night | commit | s | GB | limit, s | over the limit |
|---|---|---|---|---|---|
| quiet | a3c52958 | 95.9 | 807 | 31 | 3.1 |
| quiet | 37f04efe | 132.0 | 932 | 35 | 3.7 |
| large | 37f04efe | 533.1 | 4,935 | 187 | 2.9 |
| large | c954faa2 | 529.7 | 4,342 | 164 | 3.2 |
| quiet | 37f04efe | 113.9 | 912 | 35 | 3.3 |
| quiet | 24125811 | 94.4 | 806 | 31 | 3.1 |
| quiet | 37f04efe | 108.7 | 905 | 34 | 3.2 |
| quiet | 24125811 | 90.6 | 800 | 30 | 3.0 |
| large | 24125811 | 437.8 | 4,115 | 156 | 2.8 |

**The first large night gained nothing.** Its longest job began last, and gangs were [formed anew for members that were not slow](../bugs/10-G3-regrouping-for-members-that-were-not-slow.md). The second had that mended, but also a luckier order of jobs, and ran half an hour after its partner.
Both had [corners](../bugs/10-corners-needed-more-nodes.md), which were then taken out again. That adds 4% to the large night's planned bytes, and nothing to the quiet one's.

## Where the time goes

The last quiet pair, the large pair, and the full size. That had 48 jobs of 23 owners, 16 of them real states, with `--full-size --length 2`, at f23e5125. Three machines lost their power, after 49, 84 and 119 s.

| | quiet, before | after | large, before | after | full size |
|---|---|---|---|---|---|
| **from the first submission to the last answer, s** | 109 | 91 | 533 | 438 | 280 |
| the bytes at the links' rate, which is the limit, s | 34 | 30 | 187 | 156 | 80 |
| the flops at the cores' rate, s | 6 | 6 | 31 | 26 | 19 |
| jobs accepted: half, 90%, the last, s | 6, 10, 14 | 3, 7, 8 | 4, 5, 14 | 4, 6, 6 | 8, 14, 27 |
| jobs out of the queue | 5, 26, 41 | 3, 21, 35 | 5, 221, 221 | 3, 5, 236 | 8, 12, 26 |
| machines done with first runs | 71, 95, 95 | 38, 67, 83 | 312, 483, 483 | 334, 403, 403 | 149, 229, 237 |
| machines done with all work | 103, 108, 108 | 79, 89, 90 | 502, 532, 533 | 437, 437, 438 | 241, 280, 280 |
| jobs answered | 83, 108, 109 | 62, 80, 91 | 438, 502, 533 | 303, 420, 438 | 150, 242, 280 |
| a status: typical, and the slowest 1%, ms | 196, 643 | 82, 429 | | | 99, 371 |
| up to the 90%: computing, beside its traffic | 42% | 46% | 44% | 45% | 44% |
| sending | 22% | 15% | 22% | 21% | 9% |
| waiting for peers' data | 6% | 12% | 4% | 15% | 13% |
| waiting for the gang's votes | 8% | 4% | 13% | 6% | 4% |
| no job | 16% | 16% | 10% | 5% | 21% |
| reading a checkpoint | 4% | 3% | 6% | 6% | 5% |
| standing still for a checkpoint | 3% | 4% | 2% | 2% | 3% |

**The last were last** because they had the most bytes for their fewest nodes, and got more only late and in steps. At full size `d2-real` began on 8 nodes, fell to 3, and had over 20 gangs. It ran alone for the last 33 s, on 64 nodes of 496.

## What each change gave

Only the dealing was timed by itself on separate machines. The other figures are from plans, from the forecast or from one host, as their entries say.

| change | by itself |
|---|---|
| [Plans that send less](../decisions/plans-for-slow-links.md) | 7% of the quiet night's bytes, and 9% of the large one's |
| [48 bits for the mirror and for sectors](../decisions/checks-on-slow-links.md) | 4.5% and 9% of the bytes |
| [Dealing blocks while a gang runs](../decisions/dealing-while-running.md) | About a tenth of a gang's time, within much noise; nothing where its nodes are full |
| [Room for submissions that are being planned](../decisions/the-start-of-a-night.md), and [jobs that end together](../decisions/ending-together.md) | 12% and 4% of the night, in the forecast |
| Larger reads of a checkpoint | 3.5 to 5.5 s for a small gang's restore, against 6 to 10 |
| Standing still in a last save; the probe | No gain was seen. |

## What stands in the way

1. **The cores, and not the links.** The nodes' own figures suggested that the cores were idle. But `/proc/stat` shows them 70% busy while the cluster is full: 21% computing, 36% in the kernel and the tunnel, and 13% stolen by the host. Plain TCP alone takes 89% of them.
   So the links' rate cannot be had beside any computing. The quiet night used about 54 s of every core. Its target of 60 s would need all cores of all machines 90% busy from the first second to the last.
2. **Every exchange waits for somebody.** The other 30% is mostly that. Dealing removes the lasting differences where there is memory to spare, but not a machine's loss of a core for a moment.
   Only a phase that begins on part of its input could, and that changes the memory bound and the proof against deadlock.
3. **The second run.** It is half of a lattice's bytes, and [neither run can do with many fewer bits](../decisions/checks-on-slow-links.md). Dense lattices already exchange only once a row.
4. **The tail, and regrouping.** Machines have no job for 16 to 21% of a short night, and spend 7 to 8% on saves and restores with hardly a fault. A regrouping moves its data about 2.3 times, through the disks, and takes 6 to 25 s.
   A handover from memory to memory would make it cheap enough to use every freed node. It was not built. Jobs of hours would hardly notice it.
5. **Gangs that are wide so as to resume in 60 s.** The large night's deepest circuit fits 22 nodes and takes 35, where each sends at 80 MB/s, against 120 to 150 in small gangs.

## Standstills and lost work at full size

No count of progress went back, and no job stood still for 60 s, by `python -m bench.statuses`. Each of the three struck jobs had resumed within about 4 s of its gang's end.

- Two of the kills struck a job's checking run before its first checkpoint, and cost it about 25 and 60 s of work.
- One gang of 64 broke with no fault: an idle node that had been asked to join was not heard for 10 s. Its machine ran all the while, and its log has nothing. Among so many machines a tunnel's first packet can be seconds late, but **this was not traced.** It cost the last job 10 s, and no work.
- Gangs had their links tested 97 times for being "slow to advance or to save", with no link to blame. 37f04efe does that too.
- The night of real states on 96 machines, `heavy --physical`, was not run by itself.
