# N872. Submissions do not queue while every node is planning

Found by a tester. Since mended: see [F14](F14-a-valid-job-was-never-accepted.md).

## How it showed

In [the check of the promises](../measurements/promises-checked-again.md), under (r), 40 users submitted at once to nine nodes on three cores. Four were answered with 429 for 60 to 65 s. All were accepted within 68 s.

## Cause

A node plans one job at a time, and turns further small submissions away. Whoever asks first after it is free goes next. That this was the cause in that run is likely, by the 429's text, but the run was not repeated.

## Why it stayed open

A queue was tried, in two forms, and undone. A user's submission that found the node planning waited there for its turn: either without limit, or for 10 s before it got its 429.
Forty users then submitted at once to nine nodes of 64 MiB on three cores, each one of four strips of width 8 and length 100 to 700. Each form ran once, on a host whose load was about 210.

| | seconds until half were accepted | nine in ten | all |
|---|---|---|---|
| no queue | 47 | 69 | 71 |
| a queue without limit | 37 | 60 | 65 |
| a queue of 10 s | 35 | 54 | 62 |

Both helped a little, as far as single runs can show, and neither got all in within 60 s. Nine planners already keep three cores busy, so the last of a burst waits for the planning of all the others, in any order. One queue for the whole cluster would not change that.

Both also do harm. A submission waits behind one that may plan for an hour, while another node is free. Without a limit, `test_a_user_who_stays_connected_cannot_take_every_planner` had not ended after 40 s in one run of three; it took 13 s in another.
With the limit, each busy node that a client picks costs it 10 s, and outlasts a shorter `patience`.

Nor can any queue pass the test below, where every node plans for an hour. That takes a second planner on a node, for which no memory is set aside, or cutting another user's search short.

## Test

`test_a_submission_is_taken_while_every_node_plans_for_others` in `tests/test_greedy_users.py`, which is expected to fail. It shows the refusal, and does not wait for a minute.
