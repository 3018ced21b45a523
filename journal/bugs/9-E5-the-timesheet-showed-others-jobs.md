# E5. The timesheet showed every user the jobs of others

Fixed. Found by an independent test of the operator's tools at `37f04efe`.

## How it showed

`GET /v1/timesheet`, with any user's token, listed the ids, times and flops of all jobs that the node had worked on.

## Cause

It was added beside the metrics, which name no job, and so need no filter. The test of what users see had its own list of paths.

## Fix

A user gets only the stints of jobs that the ledger lists as theirs. The administrator gets all.

A second independent test found one more way, by reading. A user's paged list of unfinished jobs goes through everybody's queue, and a page that ran out of time named the job at which it had stopped. Such a page now ends only at one of the user's own jobs. 48 tries had not shown it, and no test forces so slow a page.

## Test

`test_no_path_of_the_api_tells_of_anothers_job` takes its paths from `docs/openapi.yaml`, which another test holds to a real node's routes. It asks every node.

## Cost

One read of the ledger for a user's request.
