# H6. One user's instant jobs all went before another's submission

Found by an independent test of the HTTP API.

## How it showed
One user sent a node 300 tiny jobs. Another's submission then waited for 190 of them, for 17 s, beside idle planners.

## Cause
A search may take an hour, and the instant jobs that wait for the same thread must not wait for that. So a submission whose turn had come let all of them be contracted first, however many there were.

## Fix
They are sent to the queue of submissions instead, like those that arrive during a turn. There users take turns, and any free node contracts them, still as instant jobs.

## Test
`test_one_users_crowd_of_them_does_not_go_before_anothers_submission` in `tests/test_instant_jobs.py`.

## Cost
Each of those jobs takes a turn from the allocator, and may be sent to another node.

Tiny jobs have since once been seen to wait for 3.3 s. The cause is not known. By the code, a node asks for its turns only once a second if fifty submissions are before its own, and each that the queue begins holds one of 16 permits for up to 2 s.
