# What the fixes of format 8 cost

`bench/run night --small --seed N` ran for 92f3e52a and e3cc0b36 in alternation, on 32 virtual cores of an AMD EPYC that did nothing else. Every run accepted all 40 jobs and got them right.

| seed | jobs an hour, 92f3e52a | e3cc0b36 | ratio | GB sent, before and after |
|---|---|---|---|---|
| 97011 | 3,823 | 3,338 | 0.87 | 115, 168 |
| 101001 | 4,667 | 3,708 | 0.79 | 117, 161 |
| 101002 | 4,735 | 3,807 | 0.80 | 118, 179 |
| 101003 | 4,314 | 1,968 | 0.46 | 122, 353 |

The medians' ratio is 0.78. The bytes point to [the probe's removal](../bugs/A3-probe-misses-sampled-care.md), since the check now runs in doubles. No fix was timed by itself.

The last run made 36 TFlop where the others made 23 to 25, and 95% of its jobs took under 25 s of its 73. So one or two jobs had a poor plan or further runs. We did not find out which.

## At 45265069

On the same kind of machine, a Zen 3. Every job was right.

| `bench/run ...` | seeds | 92f3e52a | 45265069 | ratio of the medians |
|---|---|---|---|---|
| `night --small` | 97011, three times | 3,397, 3,941, 3,689 | 2,917, 3,322, 3,311 | 0.90 |
| `night` | 101001 to 101003 | 715, 792, 803 | 635, 558, 669 | 0.80 |
| `night --plain` | the same | not run | 772, 872, 877 | |
| `night --symmetric` | the same | not run | 1,327, 1,477, 1,483 | |

The full nights made the same number of runs in both releases, and sent a third more bytes in the later one. [Format 7's own timings](final-timings-of-format-7.md) of the last two were 1,337 and 2,162, on a day when its `night` gave 883. So they have lost about a quarter.

Beside the peers, a checked lattice or circuit took 1.45 to 1.60 times an unchecked one in format 7, on an Ice Lake. It now takes [1.7 to 1.9 times](../../docs/performance.md#beside-the-peers).

## At c19dec3e

`night --small` again, with every job right:

| seed | 92f3e52a | c19dec3e | ratio | TFlop, before and after |
|---|---|---|---|---|
| 101001 | 4,482 | 3,786 | 0.84 | 22, 22 |
| 101002 | 3,968 | 3,341 | 0.84 | 24, 22 |
| 101003 | 3,749 | 1,761 | 0.47 | 26, 35 |

So the last seed's further flops are no accident of one run.

## At a191f612

Seed 101003, three times each in alternation, gave 1,905, 1,949 and 1,966 jobs an hour, against 3,882, 4,133 and 4,107. Every job was right.

One job makes the difference. `lattice-00` takes 19 TFlop and sends 240 GB, against 8 and 45, in two runs either way and with no recovery. So no alarm is to blame, but its plan. The other 39 jobs end within 29 s. We did not find which change chose that plan.
