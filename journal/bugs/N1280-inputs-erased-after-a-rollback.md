# N1280. A new job's inputs were erased before the archive put the job back

Found by an independent test of the core. A job was accepted, and the power failed within 2 s. The voters returned from older disks, and the archive's holders 15 s later. The job came back, and was paused for good: its network and plan had been collected.

**Cause.** The files of a job that the ledger does not know look like those of a refused submission. Only a note kept them, which the collector wrote at its first look, and did not sync.

**Fix.** Before a job is archived, and so before any client hears of it, the holders of its inputs are told to write that note and sync it. Writing it with the files would keep every refused submission for ever.

**Test.** `test_voters_that_are_all_restored_from_backups_…` in `tests/test_archive.py` looks for the notes after a power cut that follows the submission at once.

**Cost.** A queued submission waits for one more glance at the ledger, and one call with a sync on each holder. A silent holder adds 1 s. Instant jobs have no stored inputs, and pay nothing.
