# N847. A client that was used from many threads refused its own addresses

Found by a tester.

## How it showed

While attacking the fix of [N752](N752-config-and-a-moved-founder.md). With a moved host among a pinned client's addresses, 5 to 7% of first calls from eight threads were refused, as if the addresses were evenly divided.

## Cause

Once one thread had chosen the cluster, its nodes served the other threads' questions, which gave no votes.

## Fix

A thread that finds the choice made does not count its votes.

## Test

`test_also_from_many_threads_at_once`

## Cost

None.
