# N201. After `harrow recover` from an older log, the collectors erased the results of the jobs that it had forgotten

Found by a developer, while fixing or checking other bugs.

## How it showed
By reading, and then on real processes: a ledger was recovered from a backup, and within seconds the copies of a later job's result were gone.

## Cause
To the collector, a job that the ledger does not know has been deleted.

## Fix
Before it removes anything in a new era, a node lists the jobs on its disk that the ledger does not know, in `store/forgotten`. Their files stay, and its log names them.
The era is read after the answer that would allow a removal, from the ledger and from the newest roster heard of, since a recovered ledger answers before its roster is written.

## Test
`tests/test_destroying_last.py`, which failed without the fix, and `AfterARecovery`.

## Cost
The operator removes those files. They include those of jobs that were deleted shortly before or after the recovery, or while the node was off. One more read of the ledger in a round that removes something.

The collector's guard and its tests have since been replaced: [a file goes only on a record](../decisions/collecting-on-records.md).
