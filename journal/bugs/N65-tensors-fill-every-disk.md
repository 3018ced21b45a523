# N65. The tensors of one user's running jobs filled the disks

Found by a developer, while fixing or checking other bugs.

## How it showed
On eight disks of 96 MiB, a user submitted job after job with 16 MiB of tensors, each for all nodes. Six were accepted, and left 9 MiB free on six of the disks, where the gangs of the last kept breaking.

## Cause
The limit of [C11](C11-results-fill-every-disk.md) counted three copies of a job's tensors. But every node that has worked for the job keeps one until it ends. And any one job is allowed, so a small
compressed upload could unpack to all that a disk had free.

## Fix
Tensors count for every node that their job can use. A user's upload and its tensors together leave a quarter of the accepting node's room free.
What an earlier attempt at planning has unpacked is removed first, so that it does not count against the next.

## Test
`test_one_users_tensors_leave_room_for_anothers_job`.

## Cost
A user's unfinished jobs that can each use the whole cluster may together have tensors of half a disk. A user's uncompressed complex tensors may take three eighths of a node's free room, where it was half.
The administrator is not limited.

Checked independently of the code: for 48 s on eight disks of 96 MiB, a user submitted jobs of 16 MiB from six threads, and at once cancelled or deleted each, so that none counted. Two disks were full for a moment, but each of another
user's eight jobs was done within 3 s.
