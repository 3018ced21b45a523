# N524. The command waited for a week on a dead connection to a live node

Found by a tester.

## How it showed

One connection stopped carrying replies, as after a laptop's sleep. `harrow result` went on waiting for a job that was done.

## Cause

A silent request was judged only by a probe of the node's health, on another connection.

## Fix

Each request says how long a sound node may take: the wait of a poll, the fetch of a result, the acceptance of a submission. A connection that is silent for 12 s more is left.
Those 12 s double each time. A submission may be silent for minutes, so the kernel now probes its connection, in Python too. That finds a dead one within a minute.

## Test

`test_the_command_leaves_a_silent_connection_to_a_live_node` and `test_the_kernel_probes_a_submissions_connection`.

## Cost

A request that a busy node takes more than 12 s to answer is made again. A waiting connection carries one empty packet each way every 5 s.
