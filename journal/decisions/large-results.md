# Large results

**The problem.** A result of 64 MiB was accepted on disks of 160 MiB, and then stayed paused. With such a result and 4,096 slices, only 4
of 16 nodes worked. Both came from the ranges' sums, each of which is as large as the result when the sliced indices are closed.

- Acceptance counted only the result and its total. But every sum is kept in three copies, and the node that added them up also kept a copy
  of each one that it fetched. So that node needed room for all of them, however large the cluster was.
- The planner guarded against this with a fixed 256 MiB for all sums together. That was too much for small disks, and it left 4 ranges, and so
  4 gangs, on a cluster of any size.

**What we chose.** The adding node now fetches one sum at a time into a scratch file. The planner gives a job as many ranges as it has gangs, unless
adding them up would take longer than the further gangs save. Then one function, `fit_sums`, which the embedded mode uses too, counts
every copy of every run's sums against the disks. It halves the number of ranges until they fit, and refuses with the figures if they never do.

**What we did not build.** Ranges could be added up in a tree, by many nodes, as they finish. That would free their room early, but a sum would then
be committed and later replaced, which complicates the proof that each slice counts once. Slicing the open indices instead gives each gang
its own part of the result at no cost in room, and the planner already does that when the result does not fit in memory.
