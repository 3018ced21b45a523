# G2. Reads during a recovery got a false 404 or 401

Found by an independent test of the archive.

## How it showed
Clients polled while all five voters were destroyed, and `harrow recover` followed at once. Some got 404 for a confirmed job, or 401 for a valid token. Clients take both as final.

## Cause
A node made sure that the ledger was whole only before it read. A read that was still waiting for the dead voters was then answered by the new ledger, which was empty. A token that was missing there was also remembered as invalid for 3 s.

## Fix
The check of [G1](G1-revoked-token-read-a-result.md) also reads the ledger's era, and whether it is being restored. If it is, or the era is later than when the request arrived, the answer is 503, whatever it would have been: a list
could be short, and a deleted job could show. The read that identifies a caller fetches the mark of restoring together with the token.

Asking the node's own roster again, after the read, would not do: a node can reach the new ledger before it has heard of it.

## Test
`AnAnswer.IsNotTakenFromALedgerThatWasRecoveredUnderItsRequest`, `WhoIsAsking.ALedgerThatIsBeingRestoredDeniesNobody`, and `test_reads_that_a_recovery_overtakes_deny_no_job_and_no_token` in `tests/test_guards.py`. That one meets the race only by chance: without the fix it passed two runs of two.
`test_a_wait_that_spans_a_recovery_does_not_deny_its_job` pauses the nodes that hold the requests, and has the new ledger begin at the old addresses. Without the check, all its requests got 404, in two runs of two.

## Cost
Two more keys in that read.
