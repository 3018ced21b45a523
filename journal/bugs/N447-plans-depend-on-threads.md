# N447. The last bits of a result can depend on the nodes' threads, since its plan does (open on a cluster)

Found by a tester.

## How it showed

A product of two matrices of 512 x 512 differed in the last bits of half its entries between `threads=1` and `threads=2`. `6b9627d` does so too, at 1,024 x 1,024. Both results are within their estimates.

## Cause

Under one plan no bit depends on the threads ([C13c](C13c-bits-depend-on-threads.md)). But the planner cuts a product into blocks to suit the threads, and may choose another order for them.

A phase's run is also cut into passes to suit the plan's threads, and those round differently.

## Fix

Without a cluster, a job is planned for one thread, exactly as before. `share_among_threads` then lets the other threads take whole slices, whole blocks, and strips of a multiply's products.
They never share a run. A first version let them, and five of seven networks still differed. Jobs for environments, which the promise excepts, are planned as before.

The same was tried for clusters, and undone. A planner that takes nodes of 64 threads for nodes of one misjudges the time to resume, and the cost of traffic. A strip of 2 TB on 512 nodes
then needed at least 103 nodes where 13 would do, and a predicted 245 s in place of 133 s, even with shared runs. Such a job would be paused in a cluster that it fits, which is worse than a difference within `error_estimate`.
Nor would that be enough, since a cluster's plan also depends on its measured rates, and those on the threads.

Taking only the order from a plan for one thread was tried too, on five nodes of 8 GiB and 64 threads. The layouts still differ, and so would the bits: a circuit of 7 x 7 and 12 cycles gets 32 slices on single nodes,
where one thread has 4 on a gang of five. It is also predicted to take 3.9 s for 2.9.

Instant jobs are planned and run on one thread, so their bits do not depend on a node's threads.

## Test

`test_a_plan_is_the_same_on_any_number_of_threads`, `test_no_bit_of_a_result_depends_on_the_threads` and `ShareAmongThreads`.
`test_a_clusters_plan_is_the_same_on_any_number_of_threads` is expected to fail.

## Cost

All of it is for jobs without a cluster, on several threads. A phase has no more threads than blocks, so tensors of up to 2^18 elements get one: a strip of width 8 took 0.44 s on three threads, and had taken 0.22 s.
Six larger networks took about as long as before. The search's budget is a tenth of the time on one thread, so planning can take longer. A job that would take over a year on one thread is refused, however many there are.
