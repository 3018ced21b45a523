# N1526. A node that was started on a new folder, just after a kill, exited

Found by CI on a busy host. `test_voters_that_are_all_restored_from_backups_get_the_rest_from_the_others` failed 8 times in 44, with "Address already in use".

## Cause

A killed process holds its port until its last thread has ended. Its successor waited only for the lock on the folder, which says nothing if the folder has been wiped or replaced.

## Fix

It waits as long for the port.

## Test

`test_a_node_waits_for_the_port_that_its_dying_predecessor_still_holds`.

## Cost

A node whose port another program keeps says so 10 s later.
