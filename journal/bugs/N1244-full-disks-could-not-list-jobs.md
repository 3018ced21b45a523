# N1244. On full disks, a long list of jobs got 503

Found by an independent test of the core.

## How it showed
Another program filled every store's file system. With 150 finished jobs, `harrow jobs --state done` then failed on every node, though it is the first step in freeing the disks.

## Cause
A list of over 64 KiB goes to a scratch file, and a page ended only by time.

## Fix
If the disk does not take a page, it is made again, and ends at the last job that fits in memory. Both clients and the status page ask for pages.
Ending every page so would be simpler, but 10,000 jobs would then always take over a hundred requests.

## Test
`test_a_node_whose_disk_takes_nothing_lists_all_jobs_in_shorter_pages` in `tests/test_disks.py`.

## Cost
None. Lists without pages, which include those of the nodes and the tokens, still get 503 from such a node beyond 64 KiB, since its cap must hold.
