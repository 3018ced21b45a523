# N525. A node's work used up the patience for its failure

Found by a tester.

## How it showed

A submission's first attempt met a busy node. The second node worked on it for longer than `patience`, and was killed. `submit` raised `Unavailable` at once, with healthy nodes untried.

## Cause

Patience ran from the first failure, through all later attempts. The command had the same rule.

## Fix

The time that a node worked on the request is left out: all of an attempt whose connection broke, and of any other what exceeds the time to notice silence. A busy node's refusal counts in full.
Only the three longest such times are left out, so that a request which every node fails after long work still ends. A caller's own `timeout` never stops.

## Test

`test_a_later_nodes_work_uses_up_no_patience_of_the_client` and `test_nor_of_the_command`.

## Cost

A request that cannot succeed may take three attempts longer to say so.
