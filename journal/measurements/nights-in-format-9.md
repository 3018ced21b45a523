# The nights in format 9

Correct jobs an hour, with seed 0 and three kills, on 32 virtual cores of an AMD EPYC that did nothing else, in alternation with a5aaf695. For the physical night, `bench/` was copied over that release.

## With the quick check

At cd0e8515, where [the quick check](../decisions/quick-checks.md) was the default, and before norms got [the mirror](../decisions/mirror-for-speed.md) for speed. All 240 answers were right, to 1e-13.

| `night --physical --at-once` | a5aaf695 | cd0e8515 | ratio of medians |
|---|---|---|---|
| jobs an hour | 482, 549, 539 | 1,196, 1,283, 1,213 | 2.25 |
| processor seconds of the whole command | 9,649, 8,485, 8,577 | 3,937, 3,652, 3,869 | 0.45 |
| the engine's share of the zgemm limit | 0.16, 0.19, 0.19 | 0.42, 0.41, 0.37 | |
| jobs with 1, 2 and 3 runs | 1, 39, 0 | 1, 36, 3 | |

The last jobs to end were the quenches with D of 3 to 5, and `overlap-d2`.

At 20b549f8, with the quick check and the mirror. All answers were right, to 1e-13.

| | a5aaf695 | 20b549f8 | ratio of medians |
|---|---|---|---|
| `night --plain --at-once` | 667, 807, 859 | 1,128, 1,227, 1,184 | 1.47 |
| `night --symmetric --at-once` | 1,453, 1,625, 1,524 | 2,110, 2,172, 2,171 | 1.42 |
| `night`, once | 650 | 669 | 1.03 |
| `night --physical --at-once`, once | not run; 539 above, on another machine of that kind | 1,386 | about 2.6 |

With it, the plain and symmetric nights run at 0.45 and 0.40 of the zgemm limit, and the disguised one at 0.64 as before.

## With compensated sums

At 90d25bb0, where the quick check was off, one pair of `night --physical --at-once` gave 512 jobs an hour for a5aaf695, and 551 now. All 80 answers were right.
That ratio, 1.08, is within the spread of a5aaf695's own runs. So nearly all of the gain above is the quick check's.

## With lifted sums

These are default settings, on AVX2. All 480 answers were right, to 1e-13. The first pair of the first table was disturbed by the machine's other tenants.

| `night --physical --at-once` | a5aaf695 | 109efa45 | ratio of medians |
|---|---|---|---|
| jobs an hour | 433, 565, 588 | 1,155, 1,373, 1,386 | 2.43 |
| processor seconds of the whole command | 10,368, 8,231, 7,889 | 4,040, 3,422, 3,398 | 0.42 |
| the engine's share of the zgemm limit | 0.16, 0.18, 0.17 | 0.39, 0.39, 0.44 | |

So the aim of 2.5 is missed narrowly. `quench-d3`, `quench-d4-cylinder` and `ground-d3-cylinder` take a third run in every night, and none at a5aaf695. That is 3.6 of the night's 50 TFlop, and `quench-d3` ends last.
Their estimates are below 3e-11, so it is presumably [the loud run](../bugs/X5-check-shrinks-a-lost-sector.md). That was [confirmed and cured](../decisions/bond-weights.md) later.

On another, more disturbed machine, the faster copies and the new passes in sectors were timed by themselves:

| `night --physical --at-once` | fef8cbd9, with lifted sums | eda43e93, with those too | ratio of medians |
|---|---|---|---|
| jobs an hour | 960, 974, 1,014 | 964, 1,090, 1,194 | 1.12 |
| processor seconds | 4,652, 4,630, 4,510 | 4,443, 4,246, 3,924 | 0.92 |

The plain and symmetric nights miss their aim of 2. All 480 of their answers were right, and every job took two runs. The machine grew faster meanwhile: by the share of the zgemm limit, the ratios are 1.37 and 1.48.

| jobs an hour | a5aaf695 | b12d494e | ratio of medians |
|---|---|---|---|
| `night --plain --at-once` | 715, 751, 866 | 1,090, 1,079, 1,132 | 1.45 |
| `night --symmetric --at-once` | 1,402, 1,398, 1,531 | 1,966, 2,248, 2,367 | 1.60 |

The disguised `night` ran once at b12d494e, on a Xeon and not beside a5aaf695. All 40 answers were right. Seven jobs took three runs, and one took five.

## With both proofs

Default settings, on AVX2. All 240 answers were right, to 9e-14. The aim of 2.5 is met.

| `night --physical --at-once` | a5aaf695 | 5c135a97 | ratio of medians |
|---|---|---|---|
| jobs an hour | 494, 537, 541 | 1,721, 1,663, 1,656 | 3.10 |
| processor seconds of the whole command | 9,370, 8,599, 8,633 | 2,771, 2,875, 2,888 | 0.33 |
| the engine's TFlop | 50.6, 50.6, 50.2 | 36.9, 37.1, 37.1 | |
| the engine's share of the zgemm limit | 0.18, 0.17, 0.18 | 0.42, 0.35, 0.37 | |
| jobs with one run, and with two | 1, 39 | 15, 25 | |

Eight circuits were certified, and six norms proved. `overlap-d2`, `quench-d5`, `quench-d4` and `quench-d3` ended last, each after two runs.
Besides the proofs, this commit has [moved weights](../decisions/bond-weights.md), [mirrors on a busy cluster](../decisions/sector-kernels.md) and [faster dense kernels](../decisions/towards-the-roofline.md). Their entries give each gain by itself, on single jobs.
It lacks the seals of [Z40 and Z41](../bugs/Z40-faults-in-scaling-and-loading.md), and later changes.

## With the kernels for sectors

Default settings, on AVX2. All 480 answers were right. Both nights miss their aim of 2.

| | a5aaf695 | 613a106a | ratio of medians |
|---|---|---|---|
| `night --plain --at-once`, jobs an hour | 696, 821, 828 | 1,281, 1,393, 1,432 | 1.70 |
| its share of the zgemm limit | 0.29 to 0.34 | 0.42 to 0.44 | |
| `night --symmetric --at-once`, jobs an hour | 1,363, 1,556, 1,618 | 2,590, 2,818, 2,947 | 1.81 |
| its share of the zgemm limit | 0.28 to 0.30 | 0.45 to 0.47 | |
| processor seconds of both commands | 10,298, 8,842, 8,688 | 5,673, 5,232, 5,064 | 0.59 |

Eleven circuits of the plain night were certified, and six of the symmetric night.

## With the gauge of a check

Default settings, on AVX2. 41485087 has the release's engine and planner; later commits change messages, eight initializers and a cast. All 240 answers were right, to 9e-14.

| `night --physical --at-once` | a5aaf695 | 41485087 | ratio of medians |
|---|---|---|---|
| jobs an hour | 504, 525, 454 | 1,697, 1,595, 1,602 | 3.18 |
| processor seconds, with `tiny` | 9,701, 9,294, 10,692 | 3,310, 3,471, 3,461 | 0.36 |
| the engine's TFlop | 50.4, 51.4, 51.7 | 36.1, 37.2, 36.6 | |
| the engine's share of the zgemm limit | 0.18, 0.18, 0.16 | 0.38, 0.35, 0.37 | |
| a job's median time from submission to result, s | 89, 84, 100 | 24, 25, 27 | |
| jobs with one run, and with two | 1, 39 | 15, 25 | |

[The gauge](../bugs/Z34-two-columns-round-alike-in-a-check.md#a-gauge-cures-the-remainder) adds no run. Its time was not measured apart here: 5c135a97 had 1,663 jobs an hour on another machine of this kind, where a5aaf695 had 537.

These became worse. None was profiled.

| | a5aaf695 | 41485087 |
|---|---|---|
| `tiny`: a job alone, median ms | 48.9, 43.2, 46.3 | 51.6, 56.0, 54.9 |
| `tiny`: jobs a second | 180, 189, 188 | 174, 167, 172 |
| the night's planning, seconds for all jobs | 54, 62, 55 | 105, 108, 135 |
| 99% of the night's requests for a status, ms | 45, 45, 71 | 81, 70, 76 |

In two nights of each release a node's peak was above its plan's bound, by at most 3.6%, and within its cap ([N986](../bugs/N986-the-bound-leaves-out-tls-and-planning.md) is the known cause of that).

The plain and symmetric nights ran at 2302a2f9, on another machine of that kind. All 480 answers were right, to 6e-14. Both miss their aim of 2.

| | a5aaf695 | 2302a2f9 | ratio of medians |
|---|---|---|---|
| `night --plain --at-once`, jobs an hour | 725, 784, 731 | 1,260, 1,221, 1,379 | 1.72 |
| its TFlop | 64.5, 65.8, 65.2 | 55.9, 55.2, 55.6 | |
| its share of the zgemm limit | 0.34, 0.35, 0.32 | 0.54, 0.48, 0.46 | |
| its jobs with one, two and three runs | 0, 40, 0 | 11, 28, 1 | |
| `night --symmetric --at-once`, jobs an hour | 1,334, 1,420, 1,521 | 2,632, 2,493, 3,010 | 1.85 |
| its TFlop | 32.1, 32.2, 32.0 | 27.7, 27.8, 27.8 | |
| its share of the zgemm limit | 0.31, 0.30, 0.33 | 0.53, 0.54, 0.52 | |
| its jobs with one run, and with two | 0, 40 | 6, 34 | |
| processor seconds of both commands | 10,093, 9,401, 9,604 | 5,730, 5,955, 5,173 | 0.60 |

The limit itself varied from 891 to 1,174 GFlop/s, so the shares are rough. Which plain job took a third run, and whether the gauge causes that, was not traced.
