# N781. On nodes of two sizes, a gang that the cluster has was refused

Found by a tester.

## How it showed

With five nodes of 160 MiB and one of 96 MiB, `gang_size=6` got "the cluster has 5 nodes".

## Cause

The planner knows one size of node, and was given the five that hold the most together. The pooled profile is kept only if it has more memory.

## Fix

If the gang is larger than that profile, the profile takes in as many of the smaller nodes as are needed, at the least of their caps. A refusal then counts all nodes.

## Test

`Pooling.AGangThatIsAskedForMayIncludeTheSmallerNodes`.

## Cost

None.
