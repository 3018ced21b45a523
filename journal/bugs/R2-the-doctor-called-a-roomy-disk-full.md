# R2. The doctor called a roomy disk full

Found by CI, whose disk had 24 GiB free of 252. `harrow doctor --dir` found a fault in a sound cluster, and three tests failed.

## Cause

It passed a memory cap of 0, which stood for the disk's size, so it demanded an eighth of the disk. It also counted as free the reserve that the nodes leave to the ledger. An independent test of the doctor found the reverse too: it ignored the budget of `--disk`.

## Fix

It checks each node's folder with the cap and the budget in its command, and measures and judges with their own `free_on_file_system` and `least_free_disk`. With no cap at all it asks for 1 GiB.

## Test

`test_the_doctor_asks_of_a_large_disk_only_the_room_that_the_nodes_do`, on a sparse image, and `test_the_doctor_judges_each_node_of_a_local_cluster_by_its_own_budget`.

## Cost

None.
