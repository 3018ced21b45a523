# N1602. A recovery could bring back a job whose files were collected

Found by reading the code, and then shown by its test. A deletion that gets 503, since it cannot be archived, is in the ledger all the same, and the job's files go. If the voters were then destroyed, the job came back as `done`, with no result.

**Cause.** The collector went by the ledger alone, as it must to free [full disks](N1281-cancelled-job-locked-on-full-disks.md).

**Fix.** A node that removes such files first writes the deletion into its own part of the archive. So whichever holder a recovery hears has either the files or the deletion. On a full disk it writes just after the removal. Waiting for the archive would have locked full disks again.

**Test.** `Archive.AJobWhoseFilesWentBeforeItsDeletionWasArchivedDoesNotComeBack`.

**Cost.** One read of the ledger and one synced file on each holder, for a deletion that is not archived when the collector comes.
