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
