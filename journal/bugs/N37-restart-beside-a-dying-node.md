# N37. A node that was restarted at once after a kill was refused its own folder

Found by a developer, while fixing or checking other bugs.

## How it showed
On an overloaded machine, nodes were killed and started again 0.2 s after they had become zombies. In each of three trials one exited with code 2 and
"another node is running", and so stayed away.

## Cause
The lock on the folder lasts until the killed process's last thread has ended, and a starved thread can outlive the first by long.

## Fix
A node waits up to 10 s for the lock.

## Test
`test_a_node_waits_for_the_folder_of_a_predecessor_that_is_still_dying` in `tests/test_identity.py`.

## Cost
A second node on a folder that is really in use is refused after 10 s, and not at once.

Checked independently of the code: twelve nodes were killed and started again at once, two at a time, and all came up.
