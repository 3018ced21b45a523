# N207. Tests that hold a job still sometimes froze a whole node, and gangs broke before the test's own fault

Found by a developer, while fixing or checking other bugs.

## How it showed
`tests/test_absent_holders.py` once saw two gangs break early ([T1](T1-member-dropped-under-load.md)). With eight nodes on two cores, it came again in 2 of about 18 runs. A node had stopped answering, even itself.

## Cause
The tests, not the system. They stop the threads that compute wherever those happen to be. In the frozen nodes that thread was inside the C library, at times in `brk` or `mprotect`, and up to nine others
waited for the lock of malloc's arena. The test meanwhile waited for a job's status, and would only have moved the thread on afterwards.

## Fix
While a look takes over half a second, the held threads go on in their small steps.

## Test
The tests that use `tests/holding.py`. Before, a lock was held for over 1.5 s several times in most runs. In twelve runs after, no report failed and no gang broke.

## Cost
A held job moves 2 ms further for each half second that a look takes.
