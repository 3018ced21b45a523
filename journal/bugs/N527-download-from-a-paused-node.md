# N527. A paused node held Python's download of a large result

Found by a tester.

## How it showed

With a patience and a timeout of 5 s, a paused node held a download of 200 MB for 23 s. For 10 GB it would have been 17 minutes.

## Cause

A node may have to fetch a result before it sends any, so its silence was allowed in proportion to the size. The timeout of `result` ended with the job.

## Fix

A download of 20 MB or more is awaited only while its node answers probes, like a submission. After the timeout no further node is tried, and `TimeoutError` is raised. A transfer that moves is never broken off for it.

## Test

`test_a_large_download_is_awaited_only_while_its_node_shows_life` and `test_a_results_timeout_ends_the_search_for_a_node_that_sends_it`.

## Cost

A large download takes a connection of its own, and a probe every 2 s.
