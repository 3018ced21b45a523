# N872. Submissions do not queue while every node is planning (open)

Found by a tester.

## How it showed

In [the check of the promises](promises-checked-again.md), under (r), 40 users submitted at once to nine nodes on three cores. Four were answered with 429 for 60 to 65 s. All were accepted within 68 s.

## Cause

A node plans one job at a time, and turns further small submissions away. Whoever asks first after it is free goes next. That this was the cause in that run is likely, by the 429's text, but the run was not repeated.

## Why it is open

No fix has been tried. A queue at each node would put a submission behind one that may plan for an hour, while another node falls free. It would take one queue for the whole cluster, which is a new protocol.

## Test

`test_a_submission_is_taken_while_every_node_plans_for_others` in `tests/test_greedy_users.py`, which is expected to fail. It shows the refusal, and does not wait for a minute.
