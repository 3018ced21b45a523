# N1281. On full disks, a cancelled job could be neither shown nor deleted

Found by an independent test of the core. Another program filled every store's file system, and a job was cancelled. From then on its status, its deletion and the list of jobs got 503, and its files stayed.

**Cause.** Its end could not be archived, and a deletion began by archiving the end. With only the budgets used up, the same happened to a job whose archive file had over 16 KiB.

**Fix.** A deletion archives only itself, after it has freed the job's files. Each node also holds 256 KiB of its file system, which it gives up to the archive's files when the disk is full (`store/spare_room.h`). Larger files pass the budget since [D4](D4-archive-left-its-disks.md).
Showing a cancellation before it is archived would have been simpler, but a recovery could then undo it.

**Tests.** `SpareRoom.AFileFitsOnADiskThatAnotherProgramHasFilled`, and `test_a_job_whose_end_cannot_be_archived_is_freed_by_its_deletion` in `tests/test_archive.py`.

**Cost.** 256 KiB of disk and one descriptor for each node.

Six nodes with budgets of 1 MiB were once seen to stand for 150 s. That was not reproduced after these fixes: filled twice with results, such a cluster paused its jobs with the reason, and finished them 17 and 25 s after the deletions began. The files of an older job take up to 128 s to go, which may be what was seen.
