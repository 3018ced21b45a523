# N452. `harrow up` restarted a cluster with the program that had first made its folder

Found by a tester.

## How it showed

That program had moved, so `up` said "cannot start" and the results were out of reach. Where it was an older release, that one ran in place of the new.

## Cause

`cluster.json` holds each node's whole command line.

## Fix

`up` starts the nodes with itself. It also makes a node's folder again if that is missing.

## Test

`test_a_stopped_cluster_is_started_by_the_program_that_is_asked_to`.

## Cost

None.
