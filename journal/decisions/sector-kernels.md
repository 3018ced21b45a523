# Generated kernels and chosen tiles for sectors

**The problem.** With AVX2, `night --symmetric --at-once` was 1.6 times as fast as a5aaf695, against an aim of 2. Its 22 jobs in sectors are about a third of its work.

## How it was measured

`plan_sector_replay_perf` plans a job for a sixteenth of the night's cluster, and replays blocks of twelve sampled phases from cold memory. Its figures are processor seconds for one run of the whole job, without the exchanges.
The machine was a shared Sapphire Rapids with two threads a core, whose load was 45 to 60. So the variants took turns on one core, and equal code then agreed within about 3%. Figures from different tables cannot be compared.
AVX2 was forced on that processor. **Nothing here was timed on a Zen 3.**
