# Cheaper plans for the night

Moving data had become as costly as multiplying ([night.md](night.md)). So we planned all 40 jobs of seed 7001 as a busy cluster does
(512 nodes of 64 MiB on 32 cores, a sixteenth of them), and counted on the fewest nodes, where a full cluster runs them.

| before | TFlop (best known) | sent, GiB | passed over, GiB | predicted CPU s |
|---|---|---|---|---|
| 16 lattices | 46.5 (54.9) | 464 | 2,475 | 1,557 |
| 12 deep circuits | 20.6 (19.7) | 153 | 1,296 | 746 |
| 8 compact circuits | 19.4 (15.1) | 65 | 1,355 | 637 |
| 4 fat chains | 10.0 (10.0) | 46 | 26 | 217 |

The compact circuits have [a file of their own](splitting.md).

## Lattices: turning at the end of a row
