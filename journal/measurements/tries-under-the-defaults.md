# Tries under the default settings

Under pytest, clusters have a speed limit and no instant jobs. These tries had the defaults, except where said, and were checked independently of the code.
They ran on three cores, on commits from `05bf9aef` to `ccc54389`, each soon after the part was merged. References were long doubles, state vectors or symmray; for bit flips, narrow exchanges and moves between clusters, an undisturbed run.

## Found

| what | now |
|---|---|
| [Tiny samples shared a processor's fault with their check.](../bugs/N988-lanes-share-a-fault-with-their-check.md) | Fixed. |
| [Two trials of `make deployment` could not pass.](../bugs/N989-deployment-trials-were-stale.md) | Fixed. Each of its trials has passed, though not in one run. The wheel was that of `05bf9aef`, and loaded `libharrow.so` on Debian 12 and 13. |
| [F15](../bugs/F15-a-gang-broke-with-no-fault.md), with `crowded_host --nodes 9 --files 40 --disk-rate 15`: a write to the ledger took 59 s, and four gangs broke. With 150 MiB at 20 MB/s it had not ended after 200 s. | Open. Since results are written in order, one run of the first took 78 s in place of 144, and no gang broke. A write still took 10.6 s, with one outage. |

## Held

| part | tries | outcome |
|---|---|---|
| Odd arrays: 13 types, either byte order, reversed, broadcast, misaligned, read-only | 1,200 networks | Right. |
| Large arrays read in place, lone products, and kept executors, with entries from 1e-320 to 1e300 | 1,600 structures, each with three or eight sets of values | Right. |
| Five threads, forks among them, and a Ctrl-C aimed at each of 80 calls | Before and after threads were kept | Right. The slowest stop took 1.2 s, and then 0.3. |
| Overlaps of wide MPS, on one thread and on several | 300 | The same bits. |
| `contract_many`; networks in sectors, with slices, environments and near misses | 1,200; 880 | Right. |
| Fermionic norms and near misses; `correlations`, gradients, plaquettes, `sample`, diagonal gates | 30 to 120 each | Right. |
| `probe=True` on real and complex networks that lose digits: bad gauges, echoes, sectors that cancel, long equal sums | 7,000, of which 1,300 raised `Inexact` | None passed beyond 1e-10. One estimate, after ten runs, was 8.2e-11 for 8.7e-11. |
| The same, with a sector that cancels and is enlarged again | 677, and 109 of those on gangs | No estimate too low. The probe alone passed only three. |
| Exchanges of 48 bits, with a pinned slow link | 42 jobs, of which 9 fell back | No estimate too low, and no new alarm. No fault was aimed at them. |
| Bits flipped in a member's registers: sectors, environments, slices, samples, probed and large `bounded` jobs | 460 jobs; many flips hit a number that was not used | Right or `Inexact`, but for N988. |
| 22 jobs of 11 kinds, through SIGTERMs with lost disks, and two backups into other clusters | Three times; twice with a speed limit, so that half were unfinished | Right, and no progress went back. A hand-over took 0.7 to 15 s. |

The scripts kept from earlier bugs passed, for lost data, the ledger, wrong numbers and crashes; those for standstills were not run. Some speak plain HTTP, and now need `--allow-http`.
One of L3's failed once on starved cores, where the job did not advance 500 steps in time. Its logs were not kept. It passed on a later commit.

**A wrong guess.** One value seemed to be 1e15 times too large. The long doubles had lost it to cancellation, and exact fractions agreed with Harrow.

## Soaks

| seed | what | faults | jobs | violations |
|---|---|---|---|---|
| 31001 | Racks, miscalculation and an upgrade. Its cores had 30 runnable threads each, and it was cut short. | 14 | 88 | Three jobs stood still for 64 to 85 s, and a run of 6 s took no checkpoint. No hand-over ended within its 25 s. |
| 31003 | The draw of a varied trial, on cores of its own, at `daac9f7e` | 17 | 120 | None. |
| 31004 | Sectors, badly linked coordinators, a forgetful voter and preemptions, at `b15dd3e8` | 15 | 79 | None. |

No answer was wrong without an alarm, and nothing was lost. In the first, each of 113 replies that said `done` had its result on at least three disks.
Standstills came only on starved cores. That suggests, but does not show, the cause of [the earlier one of 78 s](tries-at-the-new-parts.md).

## The checker

- **The draw.** A trial draws about a tenth of the episodes, so a soak could lack any one kind. A varied trial now begins with seven kinds that must not be left out.
- **Jobs that are done when accepted.** Their result's bytes are looked for in the archive's files. That is excused while two nodes are away, since a ledger of three voters answers before it archives.
- **Miscalculation** excuses an alarm only in the struck job, and a wrong number only if that job is `bounded`.
- **The two mutants that were anchored anew** remove the same safeguards as before. They were read, and not run.

## A soak of eight clusters

Seeds 98001 to 98008 at 3b336353 had 104 faults under 728 jobs, with no wrong answer and nothing lost. In 98003 a job that had made way for another stood still for 64 s, which breaks the promise of 60; that was not examined.
98005 and 98007 were stopped before their last jobs had ended, so their records are incomplete.
