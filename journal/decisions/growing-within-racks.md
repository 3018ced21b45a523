# Gangs grow within their racks

**The problem.** A gang started in few racks, but grew onto whichever rack was emptiest. With uplinks of 4:1 and links of 25 Gb/s, the forecast's night takes over twice as long as without them. A prototype had gained up to 1.13 by growing within racks.

The forecast now has uplinks (`src/forecast/uplinks.h`). These are minutes of `bench/run forecast --budget 1 --network-rate 3.125e9 --oversubscription 4`, for three seeds of the failures, with the same plans.

| rule | the night | the median turnaround |
|---|---|---|
| As before | 574, 594, 615 | 95, 92, 92 |
| Grow in the job's own racks, and then in the tightest that holds the rest | 620, 592 | 99, 99 |
| That, and shrink rack by rack in the order of their names | 591, 634, 589 | 93, 91, 93 |
| That, but leave first the racks where the job has fewest. **Kept.** | 594, 546, 617 | 91, 96, 91 |

**The gain is 1.01, which is within the spread, so the aim of 1.25 is missed.** The last five hours belong to lattices on 100 to 512 nodes, which cross the uplinks wherever they lie.
The rule is kept for clusters whose gangs do fit a rack. Without names of racks it changes nothing.

A first form of the last rule counted a job's racks anew at each recall. Its order then changed within a round, and a job lost a node that it needed, which an assertion caught. The counts are now those at the round's start.

## Left

- The model takes every exchange to go evenly from all to all. Ranks in the order of racks, with exchanges that keep to neighbouring ranks, would cross less.
- Exchanges of 48 bits are worth about 1.18 on such links. One thread widens them, so they are not used above 14 Gb/s, and the forecast never plans them.
- Nothing was confirmed on capped links.
