# N1240. Nodes that died for other reasons still got a valid job refused

Found by reading the code, while fixing [H1](H1-planning-ended-at-any-allocation.md).

## How it showed
A node was sent SIGSEGV while it planned, or two nodes in turn were aborted, or crashed in other work. All nodes then refused the submission for an hour.

## Cause
After [N64](N64-crash-blamed-on-a-bystander.md), a signal from outside other than SIGABRT still counted at once, and any two crashes counted together. A job that crashes its gangs, or a supervisor
that aborts several nodes, would thus ban whatever was being planned.

## Fix
One rule: only a fault in a thread that works on the upload counts. A signal to the whole process does not, nor does SIGBUS, which tells of the node's memory or disk. The key for suspects is gone.

## Test
`test_crashes_that_are_not_the_planners_refuse_no_job` in `tests/test_crashing_submissions.py` ends two planners in a row, in three ways. It replaces a test of one such crash, and one that required the refusal after two.

## Cost
A planner that damaged memory, and only ever crashed other threads, would no longer be stopped after two nodes. A fault in the planner's own thread still counts at once, even if bad memory caused it: waiting for a second would cost a second node.
