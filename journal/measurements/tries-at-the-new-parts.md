# Tries at the new parts

Each part was checked independently of the code, from its promises and its source, soon after it was merged. The aim was a wrong answer or lost data.
All runs had three cores of a host whose load was 4 to 25 times its cores, so a missed time limit says little. No run was of the final commit, and no full soak was made.

## Found

| part | what happened | now |
|---|---|---|
| The probe, with its first floor and trail | 7 of 38 contrived networks passed with an error beyond their estimate and beyond 1e-10, the worst with 1.6e-9 for 6e-11. | Fixed: its floor follows what a leg can enlarge. |
| A second backup to one folder | It deleted the result of a job that this cluster had cancelled, and the inputs of one whose result was lost. | Fixed, and both tried again. |
| [F1](../bugs/F1-contracted-quimb-circuits.md) | Contracted SWAPs that undo each other were taken truncated. | Refused. |
| [F2](../bugs/F2-problems-share-an-error.md) | `einsum` passed an error of 1e-9 in a problem of the usual size. | Fixed. A small one need still be right only relative to the median. |
| [F15](../bugs/F15-a-gang-broke-with-no-fault.md) | Seven nodes shared a disk of 25 MB/s. An input of 160 MB held up a write to the ledger for 26 s. Beside a second job, with a result of 128 MB, four leases ended and a gang broke. | A known issue. |
| [F13](../bugs/F13-nested-memory-limits.md) | Under a made-up limit of 150 MiB, of which the caller used 100, `run` took 44 MiB by default, but 103 with `--memory 2GiB`. | Left: a given cap is lowered to the limit, and not to what is free. |

### The network that passed the probe

It took four steps, each against one guard. Its value is known in closed form.

1. A sector at 2^-18 of the norm is too small for the trail. Forty cancellations by 2^-24, one a leg, shrink it to the floor in the probe, and cost the answer nothing.
2. Only then does it cancel by 2^-38. The answer keeps 15 bits of it, and the probe has nothing left to round.
3. The audit saw that, until the sector was damped before the end of its pass.
4. The running estimate saw it, until the sector was enlarged again by eight small steps in place of one.

**A wrong guess.** Sums within one leaf seemed to be off by 1e-8. The reference was: numpy's long double multiplied before it summed.

## Held

| part | tries | outcome |
|---|---|---|
| The probe, first form | 2,582 other networks: a sum that cancels and is enlarged within a leg, sectors below the range of floats, dropped small terms, equal sums, long sums of slices | No estimate too low. |
| The probe, mended | 879 of those and of the kind above, with 809 true errors | No estimate too low. |
| The probe on AVX2, and the default check, with the new kernels | 122 and 356 | The same. |
| The probe with care sampled for sums of up to 16 terms | 733, with 447 true errors | The same. The closest estimate was 1.1e-15, for an error of 3e-16. |
| One bit flipped in a probed `harrow run` | 310, many of them in memory that was not in use | None passed wrongly. 19 raised `Inexact`, and 9 crashed the process. |
| Generated kernels, in the Python process | 1,614 random sweeps on AVX-512 and 198 on AVX2, against opt_einsum. Each structure had three kinds of values, on one thread and on three. | All right. Those without environments were compared bit for bit, and agreed. |
| A caller that flushes subnormals, or rounds toward zero | 3 networks each | Right. |
| `contract_many` | 13,688 samples with exponents up to ±900, and 1,930 true errors; 288 circuits with gates that are diagonal in all samples but one | None wrong. One estimate was 1.8e-15 for 2.5e-15. |
| Sectors | 610 norms and near misses, with environments, slices and open sites. 511 were planned in sectors, but only 18 with the mirror, and 16 ran on a cluster. | All right. |
| Backups | 9 kinds of job went through 6 clusters of 6 to 9 nodes, with a node killed before two of the 5 backups. | All right, and no progress went back. |
| Instant jobs | 97, through 12 pauses and a kill; then all five voters were destroyed. | None lost, doubled or revived. |
| A gang of 36, whose links are made when needed | 5 pauses | Right, and resumed within 24 s. |

## Short soaks

| what | faults | jobs | violations |
|---|---|---|---|
| 72d77a55, three nodes a host: pauses, kills and bad links | 26 | 46 | A gang stood still for 78 s. |
| The old allocator, with sectors, samples, backups and preemption | 20 | 66 | A preempted job waited 77 s (N871), and a run of 6 s took no checkpoint. |
| The new allocator, gRPC, instant jobs and samples: voters that forget, lost disks, a blackout | 14 | 38 | None. |

No answer was wrong, and nothing was lost.

- The gang that stood still had its two members on different hosts. One waited for the other, whose node also managed the voters and was repairing files. Starvation is likely, but was not shown.
- The standstill of `bad_links` in [the night in format 7](the-night-in-format-7.md) cannot have come from copies within a host: that trial gives each node a host of its own.
- The second soak also reported 24 results as "measured after 1 runs". Short samples count their runs in their own records, so the checker now reads those.
- The checker no longer asks for copies of the network of a job that was done when it was accepted.
- Under pytest, clusters have no instant jobs, and a speed limit. Only the soak has the defaults.

## The fixed trials

One run of `test_promises.py` on the merged system kept every promise in seven trials of eight. In `bad_disks` a job lost one of its two gangs, and a checkpoint of the other ended its standing as a job that resumes.
It was preempted before its new gang had made a step, and stood still for 66 s. [The allocator's entry](../decisions/one-priority.md) has the cure.
