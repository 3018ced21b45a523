# N261. A large gang's tests of its links kept other nodes' calls from the member that it waited for

Found by a developer, while fixing or checking other bugs.

## How it showed

In the profile of [N260](N260-holes-in-the-heap.md), one node held 44 echoes of 64 KiB. With 40 under way, a node answers a large call with 503, and with 48 any call, a member's report included.

## Cause

S4's fix has each member test its links to those that it waits for most, and in a large gang all wait for the same one. Each echo was kept in memory, out of the 3 MiB that all calls share.

## Fix

An echo is only zeros. So its body is read and dropped, and its reply is sent from one constant block. The same bytes cross the link.
Its sender's buffers have 16 KiB each, so that a test takes 50 KiB and not 200.

## Test

`tests/test_hoarders.py::test_a_gangs_tests_of_its_links_to_one_node_keep_no_other_call_out`, with and without TLS.

## Cost

None.
