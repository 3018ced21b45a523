# N1651. A result of 5 KiB claimed all disks, if its planner's was larger and partly used

Found by an independent test of the core. Seven nodes had empty disks of 280 MiB, and one had 1,000 MiB, with 300 of another program's. Jobs that were submitted through that one ran one at a time, "waiting for disk" beside idle nodes.

**Cause.** The planner took what its own disk held off every disk, which left no room at all. That share of 100% was stored with the job.

**Fix.** If that guess is over 1%, and over twice the share of empty disks, up to 16 nodes are asked for their free room. The smaller of the two shares counts (`node/accept/disk_share.h`).

**Test.** `test_what_only_the_planners_disk_holds_keeps_no_job_waiting`.

**Cost.** Such a submission waits for those answers, for up to 2 s.

The allocator still takes its own disk for all, but only to let in more jobs than the half of the remaining room that it always grants.
