# N982. The doctor missed a taken port and an infinite rate, and found a sound cluster dead

Found by a tester.

## How it showed

- It said that a node would start, though another program had its port.
- `core-flops = inf` on one node made `harrow nodes` fail for everyone, even after that node was retired.
- `harrow doctor --dir` found no node once the five founders were retired.

## Cause

It bound any free port, since the node might be running. A rate had only to be above 0, and JSON has no infinity. It asked only the founders.

## Fix

It tries the node's own port, and a taken one is a fault unless a node holds the folder's lock. Rates must be finite. It asks all nodes of the folder.

## Test

`test_the_doctor_finds_a_port_that_is_taken_but_not_by_the_node_itself`, `test_an_infinite_rate_is_refused` and `test_the_doctor_finds_a_local_cluster_whose_founders_are_retired`

## Cost

None. A node that has already registered an infinite rate must be started once with another.
