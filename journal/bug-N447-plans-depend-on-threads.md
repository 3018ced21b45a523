# N447. The last bits of a result can depend on the nodes' threads, since its plan does (open)

Found by a tester.

## How it showed

A product of two matrices of 512 x 512 differed in the last bits of half its entries between `threads=1` and `threads=2`. `6b9627d` does so too, at 1,024 x 1,024. Both results are within their estimates.

## Cause

Under one plan no bit depends on the threads ([C13c](bug-C13c-bits-depend-on-threads.md)). But the planner cuts a product into blocks to suit the threads, and may choose another order for them.

## Fix

None, and none was tried in code. A plan is chosen by its predicted time, which depends on the threads as it does on the nodes and their memory.
To give the same bits, the planner would have to ignore all of those, and could then not fit a job to its cluster.

## Test

`test_a_plan_is_the_same_on_any_number_of_threads` is expected to fail.

## Cost

None.
