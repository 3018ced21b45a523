# The final timings of format 7

**The night is 1.8 times as fast as at e27441a8, and the aim of 2 is missed.** [The last profile](the-night-profiled-last.md) has the roofline.

The runs of each table alternated on one machine, of 32 virtual cores of an EPYC with AVX2. Each night had 40 right answers and three recoveries, and held its caps. None is left out.

## The night

"Now" is 5e7724fb. The only later change to the program is a line in the log. The baseline, fbad079c, checks nothing.

| seed | seconds: baseline, e27441a8, now | jobs an hour | over the baseline | over e27441a8 | zgemm limits, GFlop/s | seconds waited for the host: both older runs, now |
|---|---|---|---|---|---|---|
| 99001 | 444.0, 341.2, 185.4 | 324, 422, 777 | 2.40 | 1.84 | 1,052, 846, 937 | 2,281, 34 |
| 99002 | 307.4, 297.4, 163.2 | 468, 484, 883 | 1.88 | 1.82 | 1,016, 1,231, 1,186 | 249, 1 |
| 99003 | 255.5, 291.4, 161.0 | 564, 494, 894 | 1.59 | 1.81 | 1,012, 1,130, 1,162 | 3, 2 |

Only the last round had a quiet host throughout. A busy one flatters the first two. The same seed with `--tcp-only` then took 207.8 s, which is 1.40 times e27441a8's pace (aim 1.7).

[The quiet pair before](the-night-with-probes.md#timed-again) gave 1.58, on a faster machine, where e27441a8 took 245 s. The profiles credit the changes since with 1.05 at most.
So most of the step from 1.58 to 1.81 is probably the machine or the seed, and another machine may well give 1.65.

## The symmetric night

"Now" is 96ee96f1, before shorter planning and aligned gangs. e27441a8 had the new `bench/`.

| seed | seconds | jobs an hour | ratio (aim 4) | TFlop done | zgemm limits | seconds waited for the host |
|---|---|---|---|---|---|---|
| 99021 | 457.7, 74.5 | 315, 1,933 | 6.15 | 95, 34 | 881, 983 | 453, 4 |
| 99022 | 424.5, 66.6 | 339, 2,162 | 6.37 | 96, 32 | 957, 905 | 7, 1 |
| 99023 | 382.6, 65.3 | 376, 2,205 | 5.86 | 97, 36 | 1,008, 1,247 | 2, 1 |

At dcea20be, on another machine, seed 99023 took 54.7 s.

## The plain night, and single jobs

"Now" is dcea20be.

| seed | seconds | jobs an hour | ratio (aim 2) | zgemm limits | seconds waited for the host |
|---|---|---|---|---|---|
| 99011 | 382.7, 114.7 | 376, 1,256 | 3.34 | 949, 1,007 | 332, 2 |
| 99012 | 314.8, 107.7 | 457, 1,337 | 2.92 | 1,069, 1,226 | 2, 1 |
| 99013 | 308.8, 99.8 | 466, 1,443 | 3.10 | 1,140, 1,179 | 3, 1 |

Single runs, in seconds. Those of e27441a8 followed its first night, on a busy host.

| | `strip` | `strip-3` | `deep` | `deep --plain` | `fat` | `compact` |
|---|---|---|---|---|---|---|
| e27441a8, unchecked | 34.8 | 38.1 | 3.96 | | | |
| now, unchecked | 26.3 | 27.4 | 2.92 | 2.45 | 23.7 | 0.64 |
| now, checked | 41.8 | | 4.41 | 3.67 | 39.6 | 0.82 |

The unchecked product of 2000 × 2000 took 1.31 times numpy's time. 10,000 glasses of 16 × 16 took 0.71 s, and cotengra's pace would need 24 s. Before they had taken 2.0 and 6 s; neither change is explained.

## The peers

One round ran on 32 virtual cores of an Ice Lake, and the others were cut off. `bench/peers/results.csv` has it. The earlier rows from a Zen 5, with Cyclops, are in that file at 8ee44fd1.
