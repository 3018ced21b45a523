# N1693. A restore exited with 0, and left a result lost that the backup had

Found by an independent reading of the code, and then shown on two clusters. A job was restored unfinished, and both finished it, with other last bits. One lost all copies of its result, and was given the other's backup.

**Cause.** A file is put back only if its digest is the ledger's. Any other was passed over without a word.

**Fix.** The job is named, the exit code is 1, and the message says to read that result in another cluster. It does not take the lost one's place: a client may have fetched that, and a result never changes.
Copies that are all damaged were already replaced by a backup's equal file.

**Test.** `Backups.ALostResultThatTheBackupHasWithOtherBitsIsNamed`.

**Cost.** None.
