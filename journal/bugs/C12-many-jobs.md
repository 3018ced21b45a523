# C12. Jobs could not be listed once some ten thousand were kept

Found by the review of `6b9627d`, independently of the code.

## How it showed

With 40,000 finished jobs, `client.jobs()` failed on every node.

## Cause

The whole list was one reply, which took longer than the 12 s after which a client takes a node for silent. Beyond a minute, the revision that it read would also have been compacted.

## Fix

`GET /v1/jobs` takes `paged` and `after`. A page ends after half a second of reading, however few jobs matched, and names the id to go on after. The library, the command and
the status page follow the pages, also to find a job by its name. Without `paged` the reply is whole, as before, but no longer depends on one revision.

## Test

`test_jobs_are_listed_page_by_page` in `tests/test_job_identity.py`, and `JobLifecycle.JobsAreListedAFewAtATimeInTheOrderOfTheirSubmission`.

## Cost

Two new parameters, and the field `next`. Listing, or finding a name, still takes time in proportion to all the jobs that are kept.
