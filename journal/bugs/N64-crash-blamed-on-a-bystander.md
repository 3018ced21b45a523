# N64. A node that was aborted, or crashed in other work, got a valid job refused for an hour

Found by a developer, while fixing or checking other bugs.

## How it showed
A node was sent SIGABRT while it planned, as a supervisor does to get a core dump. Every other node then refused that submission, and called it a bug in Harrow.

## Cause
The quarantine of [C1](C1-submission-crashes-nodes.md) blamed the upload for any crash of the process, whoever had sent the signal and whichever thread had met the fault.

## Fix
A fault in a thread that accepts or plans the upload bans it at once, as before. One in another thread, or a SIGABRT from outside, only makes it a suspect. It is banned if a second node crashes with it, since
a planner that damages memory can crash any thread. Another fault's signal that is sent to the whole process names no thread, and still counts at once.

## Test
`tests/test_crashing_submissions.py`: `test_one_crash_that_is_not_the_planners_refuses_no_job`, whose two cases fail without the fix, and `test_a_second_crash_with_one_submission_is_held_against_it`.

## Cost
An upload that crashes only other threads costs two nodes, not one. A new key, `jobs/quarantine/HASH/suspect`.
