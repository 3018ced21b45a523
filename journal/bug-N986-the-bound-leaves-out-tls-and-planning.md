# N986. A node's measured peak can pass a plan's bound, with TLS or while it plans (open)

Found by a tester, with the independent check.

## How it showed

On clusters with TLS, 15 to 37% of the jobs had a `stats.peak_node_bytes` above their `min_nodes_peak_bytes`, by up to 8 MiB. No node passed its cap. It did not show in one run without TLS, nor in one with no other submissions.

## Cause

The measure is the whole process's. The bound leaves out the planning reserve, which also pays for TLS, as [the planner's page](../docs/planner.md) says. P38 has no such exception. This probably explains an earlier sighting of 1.3 MB.

## Fix

None.

## Test

None.

## Cost

None.
