# N1405. On full disks, a job that was never confirmed failed the list of all jobs

Found by an independent test of the core. Another program filled the file systems of all three nodes that do not vote. After 64 instant jobs their spare room was used up, and the next got 503. From then on so did `harrow jobs`, which is the first step in freeing the disks.

**Cause.** That job was in the ledger, and a list archives each job before it shows it.

**Fix.** A list leaves out a job that cannot be archived and never was, since nobody has been told of it.

**What is left.** Instant jobs still use up [the spare room](N1281-cancelled-job-locked-on-full-disks.md). A cancellation or a revocation then takes effect, but gets 503, as does a list with a job that has ended since. That lasts until a deletion or the operator frees some room.
Three full disks are beyond the failure model, and confirming without them would break the archive's promise. Keeping the room from new jobs was rejected on paper: they are in the ledger before they are archived, and would take it as volumes. Any room that is kept runs out, since the number of changes has no limit.

**Test.** `test_a_job_whose_end_cannot_be_archived_is_freed_by_its_deletion`. `Archive.ButARevocationIsNotConfirmedWhileNoOtherDiskTakesAFile` expects the failure that is left.

**Cost.** None.
