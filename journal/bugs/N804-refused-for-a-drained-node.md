# N804. A job that needed a drained node was refused for good

Found by a tester, by reading.

## How it showed

One of six nodes was drained, and a job for six was refused. Had that node been off instead, the job would have waited for it.

## Cause

Drained nodes were left out of the known nodes, as well as of the live ones.

## Fix

A drained node that still runs counts as absent: a job is planned without it if that is possible, and otherwise waits and says that a node is being drained.

A node that is drained *and* stopped is still left out, since that is how nodes are retired. Otherwise a cluster that had replaced its hosts would for ever accept jobs of twice its size.
An operator who wants jobs to wait for a stopped node undoes its drain.

## Test

`test_a_job_that_needs_a_drained_node_waits_until_the_drain_is_undone`.

## Cost

During a drain, planning has half its usual ceiling, as it does while a node is dead.
