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

## With default settings

At 90d25bb0, where the quick check is off, one pair of `night --physical --at-once` gave 512 jobs an hour for a5aaf695, and 551 now. All 80 answers were right.
That ratio, 1.08, is within the spread of a5aaf695's own runs. So nearly all of the gain above is the quick check's.
