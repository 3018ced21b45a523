# N62. One user's tiny jobs, or mere repeats of one, could fill the ledger, and nobody could submit

Found by a developer, while fixing or checking other bugs.

## How it showed
By reading the limit of [C11](C11-results-fill-every-disk.md), which counts only the disks.

## Cause
A finished job keeps a few KiB in the ledger until it is deleted, and a full ledger refuses everybody. And since [W10](W10-name-means-another-job.md) each call leaves a key for good, also one that
only repeats an earlier job. Those were written even into a full ledger, and no deletion removes them.

## Fix
A user may hold at most as much of the ledger as is still free (`ledger/users/ledger_share.h`). Jobs and calls have keys under their owner's prefix, which the ledger can count. Nobody can be beyond
the limit while half is free, so nothing is counted until the membership manager says that it is not. A repeat is refused only for the user's calls, so a user with too many jobs can still ask for one of them.

## Test
`LedgerShare` has the rule, and `FullLedgerTest` the manager's part. `python -m tests.test_shares_of_users` fills a real cluster's small ledger.

## Cost
One more key for each job, and one or two more reads for each submission. A user who is alone can keep about a million jobs, not two. A job is counted as 8 KiB, which is
too much for most. The administrator is not limited. The keys of calls still stay for good, so a user who has made millions of them can be left without a share while the ledger is over half full.

Checked independently of the code: on a real cluster with a ledger of 2 MiB, a user repeated one submission until the 4,340th was refused. Another user's job then ran.
