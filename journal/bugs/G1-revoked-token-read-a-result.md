# G1. A revoked token was given a job's value

Found by an independent test of the HTTP API.

## How it showed
An upload began, its token was revoked, and 20 s later the upload was completed. It had the idempotency key of an earlier job, and was answered with that job's status and value.

## Cause
The token was checked when a request's head arrived. After that, each way of answering had guards of its own: the transaction that creates a job, the read of a status, the end of a wait.
Answering with an earlier job had none. Nor had a list, or a result, that had waited for its thread.

## Fix
A handler can answer only through `ClientApi::Reply`, which passes every answer through `check_answer` (`api/guards.h`). That reads the token from the ledger. A revoked one gets 401,
or 503 if its request has changed something, since a 401 would say that it had not. A request that may change something also has its token checked once its body has arrived.

## Test
`AnAnswer` has the rules. `test_an_upload_that_outlasts_its_token_is_not_given_its_keys_job` in `tests/test_guards.py` shows it for an instant and for a queued job.

## Cost
One more read of the ledger for each answer, except for a status or a small result, whose own read fetches the keys. `/metrics` and the administrator's backups have routes of their own, and are as before.
