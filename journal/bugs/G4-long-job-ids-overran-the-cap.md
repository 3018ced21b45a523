# G4. Long job ids pushed a busy node over its cap

Found by an independent test of the HTTP API.

## How it showed
Seventy clients asked a node that computed and planned for jobs whose ids had 7,700 characters. It grew beyond its 48 MiB.

## Cause
A request is charged for its head once. But the id was copied into eight keys for each waiting request, and those again on their way to the ledger.

## Fix
Whatever a handler copies from a request that then waits is bounded first. An id of over 64 characters is no job's. The same mistake was in two more places:
a list kept several copies of all its parameters, and now keeps only those that it knows, cut to 201 characters; and a submission kept its `Harrow-Call` and `Harrow-SHA256` headers whole.

## Test
`test_long_job_ids_are_not_held_many_times_over` in `tests/test_guards.py`. Long ids took 6.9 MiB more than short ones, and now take 0.9 MiB more. The test allows 4 MiB, since a node's other work varies.

## Cost
A `Harrow-Call` of over 200 characters is replaced by its digest, so a node of the last release takes it for another call. Harrow's own clients send short ones.
