# C11. One user's results filled every disk, and nobody could submit

Found by the review of `6b9627d`, independently of the code.

## How it showed
A user, within all quotas, submitted pairs of vectors whose outer products were the results. Once the disks were full, another user's upload of 4 MB got 503 from every node.

## Cause
Results never expire, and a finished job counted against no quota. Nor did the tensors of unfinished jobs, but for their number.

## Fix
A user's results, and the tensors, plans and expected results of their unfinished jobs, may take half of what the other users leave of the disks (`ledger/users/storage.h`).
Beyond that a submission is refused, with the figures. A user who holds nothing may have any one job, and the administrator is not limited. The check is part of the transaction that creates
the job, so it holds when a user submits through many nodes at once.

A fixed quota has no default that suits both a laptop and 512 nodes. An exact counter would have to be changed by every end and deletion of a job. So each user has an upper
bound, which only new jobs raise, and is counted afresh only once that passes a 256th of the disks.

## Test
`test_one_users_results_leave_room_for_anothers_job`, and `Storage`.

## Cost
A user who is alone on a cluster can keep results on only half of its disks; the administrator can submit for them beyond that. Two more reads of the ledger for each submission, and two scans of the stored
blobs for a user above a 256th. Two new keys. Two users who begin at the same moment can each take half of what was left. Results of up to 2 KiB lie in the ledger, and have [a limit of their own](N62-one-user-fills-the-ledger.md).

Checked independently of the code: by looking for what else a user can keep. That found N62, [N63](N63-downloads-fill-every-disk.md) and [N65](N65-tensors-fill-every-disk.md).
