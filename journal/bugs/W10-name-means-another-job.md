# W10. A job's name meant an older job, or a deleted one that had come back

Found by the review of `6b9627d`, independently of the code.

## How it showed

With one node's clock ahead, `client.job(name)` gave the older of two jobs, and `harrow delete NAME` would have deleted it.
And an upload that was left at a paused node was accepted when that woke, after the user had deleted the job and submitted a correction under its name.

## Cause

A job's id began with the accepting node's clock, and lists are in the order of ids. Deleting a job frees its key, so a late attempt looked like a new submission.

## Fix

An id now begins with the ledger's revision. A job that is submitted after another has been accepted therefore has the greater id.

The library and the command send a random `Harrow-Call` header, the same in all attempts of one call. The transaction that creates a job claims it, and so does an
answer with an earlier job. Deletion leaves the claim, so a late attempt gets 404. Remembering deleted *keys* would have been simpler, but a user may
rightly delete a job and use its key again. The library also closes the connection of an attempt that it gives up.

## Test

`test_a_name_means_the_job_submitted_last_whatever_the_clocks_say` and `test_a_late_attempt_does_not_bring_a_deleted_job_back` in `tests/test_job_identity.py`; `JobLifecycle.ACallMakesOneJobEvenIfThatIsDeletedMeanwhile`.

## Cost

Two more reads of the ledger for each submission. About 100 bytes stay in the ledger for each call, for good: 1.5 MB a year at 40 jobs a night. An id no longer tells the time.
A client of one's own is safe from late attempts only if it sends the header.

Checked independently of the code: `test_the_client_marks_all_attempts_of_a_call_alike` now intercepts `send_while_healthy`, through which each attempt of a submission goes. It asserts the same, and fails if it sees fewer than two attempts.
