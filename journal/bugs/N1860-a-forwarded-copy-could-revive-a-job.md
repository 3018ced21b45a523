# N1860. A copy that a node had forwarded could bring a deleted job back

Found by a review of the code. It was not seen on a real cluster.

## Cause

A node sends a submission that has an idempotency key to a second planner if the first is silent. The first copy may be served after the job has been made and deleted, which frees the key.
Only `Harrow-Call` guards against that ([W10](W10-name-means-another-job.md)), and a client that makes just one attempt has no reason to send it.

## Fix

A node that forwards such a submission makes up a call, which all its copies share.

## Test

`WaitingRoom.TheCopiesThatItForwardsShareACallEvenIfTheClientGaveNone`. `test_a_late_attempt_does_not_bring_a_deleted_job_back` shows what a call prevents.

## Cost

Such a submission leaves about 100 bytes in the ledger for good, as those of our own clients do.
