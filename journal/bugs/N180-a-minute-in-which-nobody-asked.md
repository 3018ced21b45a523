# N180. The checker reported a minute without submissions as a minute of refusals

Found by a developer, while fixing or checking other bugs.

## How it showed

The fault trial `silent_nodes` failed in one run of five, with `submissions_get_through: no job was accepted for 62 s: this node is planning another job`.

## Cause

The check was wrong, and no client had waited. In that record the last new job was accepted at 10153.77 s, and the recorder then stopped making new ones, since the trial's faults were over. Its three auditors went on to submit old keys again.
Two of them met at node n2, and got a 429 at 10153.89 and 10153.90. Both were served within 0.6 s. Then a long job ran for a minute, in which there was one submission, which was served.
At 10216.38 an auditor sent one request twice to node n4, as a quarter of them are. One got a 429, and the other was served 0.03 s later.

The check began to count at any refusal, also that of a repeat, but only a new job stopped it. So it joined two refusals that were 62 s apart.

## Fix

A refusal also ends when that same client is served for that same key. Nothing else has changed: serving another client's repeat ends no refusal, and two refusals 60 s apart are reported if the first client was never served.
The trial's seed, workload and limits are as they were.

## Test

Four histories in `tests/faults/test_checker.py`. The old check reports the two innocent ones. The new check reports the old guilty one and two more, and finds nothing in the record of the failed run.

## Cost

None.

Checked independently of the code: the change was read against the recorder's clients. Each uses a key for one call only, and asks until it is served, so a client that waits over 60 s while no job is accepted is still reported.
