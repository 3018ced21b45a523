# N66. Two tests raced with a node that was still clearing up

Found by a developer, while fixing or checking other bugs.

## How it showed
At a load of 900, `test_patience_runs_out_while_every_node_is_busy` waited in vain for a node to plan, and `test_a_name_means_the_job_submitted_last_whatever_the_clocks_say` lost the node that it restarts.

## Cause
The first took a node for free once its last job's files had gone. By the code it is busy a little longer, and answers 429, which the test did not read. In the second, the killed node held its folder for more than the
10 s that its successor waits.

## Fix
The first asks again after a 429, and fails at any other answer. The second waits for the folder's lock. No assertion or limit has changed.

## Test
Those two.

## Cost
None.

Checked independently of the code: both changes were read. Each only waits for a condition that the test had assumed, and `occupy` accepts no answer but 429.
