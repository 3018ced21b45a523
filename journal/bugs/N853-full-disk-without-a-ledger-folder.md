# N853. A node could not start on a full disk that lacked `ledger/`

Found while fixing N707.

## How it showed

By reading, and then in a test: the node exited with "cannot create directories". After a power cut the ledger would have waited for such a voter.

## Cause

That folder was the last thing in a node's data folder that a start had to write.

## Fix

If the disk is full, read-only or failing, the node warns and starts. The folder is made with the next roster, or when the node becomes a voter.
The data folder itself must still exist or be made, since it is the lock against a second node.

## Test

`test_a_node_starts_on_a_disk_that_has_no_room_for_its_folders`.

## Cost

None.
