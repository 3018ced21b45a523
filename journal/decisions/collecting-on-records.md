# A file goes only on a record

## The problem

The collector took a job that the ledger did not know for garbage. A ledger that has gone back does not know newer jobs either, so four guards had been added, each after a loss:

| guard | after | what it kept on each disk |
|---|---|---|
| The lineage of the voters | [N126](../bugs/N126-revived-ledger-deletes-results.md) | The last roster |
| Jobs that a recovery forgot | [N201](../bugs/N201-recovery-erased-forgotten-results.md) | A list for each era |
| Known results | [N443](../bugs/N443-restored-ledger-erases-results.md) | A note for each result |
| Accepted jobs | The archive | A synced note for each job, on a call to each holder of its inputs |

Each guard had to see a job before it could protect it.

## The design

An unknown job's files stay. Ends and deletions already had records. The only other garbage is a submission whose files were stored and which was never accepted.
It now writes `jobs/unaccepted/JOB` in the transaction that sets its mark, and the transaction that creates the job deletes that key. So it costs no further transaction, and a node that dies in between leaves the record behind. A restore from a backup does the same.
The first three guards are gone. The fourth went too, and [came back](../bugs/Z2-an-abandoned-job-with-a-result.md) for the one record that a rollback can make false.

Three cases needed thought:

- **A recovered log may end between the two transactions,** though the job was then accepted. A recovery therefore deletes the records whose marks still stand. Where the mark has gone, the job can never have been created, since that is conditional on the mark.
- **A recovery can make a finished job unfinished,** and its owner may cancel it before the archive brings back the result ([N444](../bugs/N444-cancelling-after-a-recovery.md)). The record then says "ended", and is wrong. So the note that a result was sent here stays: in a cluster that has been recovered, such a job keeps its files until it is deleted.
- **Earlier releases wrote no record.** When the format rises to 9, `jobs/recorded-from` gets the id that jobs have reached. Unknown jobs below it are garbage, unless one of the old guards' notes keeps them, or there has been a recovery that the old release did not see. That also covers what nodes of format 8 abandon during a rolling upgrade, and goes once the last of them is upgraded.

## Options

| option | why not |
|---|---|
| One moving horizon, below which unknown jobs are garbage | It has a constant size. But it passes lost jobs too, soon after an unnoticed rollback, so it is the old rule with a delay. |
| Write the record when a submission fails | A node that is killed writes nothing. |
| Let records expire by age, or when the holders have confirmed | A node can be off for any time, and the holders of a failed submission are not known. |
| A ring of records, by a hash of the id | It needs no trimming, but a later submission could overwrite a record within seconds. |
| Never collect older garbage | It is little, but one upload can be gigabytes. |

The repairer keeps the newest 100,000 records, which is about 10 MB.

## What it costs

Files can now stay for good where they used to go, and the log names each such job: the checkpoints of jobs that a recovery lost, and a node's part of a submission after which 100,000 others were abandoned while it was off.
A block snapshot that is taken between a job's two transactions makes it look abandoned, but its holders' notes keep its files. After such a snapshot, cancelling a job that had finished removes its result.
