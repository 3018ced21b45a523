# K9. The amplitude that closes `evolve` was shown as its answer

Found by an independent test of the clients.

## How it showed

The status page gave a number as the answer of a job of `evolve`, which was none of its means. The Python client of format 8 gave the same number, and for `echo` the last reading alone.

## Cause

A sweep is stored like a value with environments, with its last reading in the value's place. Nothing said which of the two a result was, and `number` was always that first output.

## Fix

A job's record has the kind of its outputs, and its result's JSON states it. `number` is given only for a value, with or without environments, and never for a part. For a job of an older release that has several outputs the kind is unknown, so it has no `number` either.

A submission from the Python client of format 8 or before is refused, with the advice to upgrade. Its jobs had been kept in doubles; those that are stored still are.

## What cannot be fixed

That client still misreads a sweep that it only picks up. The bug's report assumed that nodes recognise it, but only its submissions differ from those of format 9's client, which must keep working.
Both were recorded while they connected, found a job by name and fetched it: the six requests were equal in every header and in their order, but for the random id.

So only a reply could tell them apart, and these were considered:

| reply | why not |
|---|---|
| Call every sweep `inexact`, for that agent. Format 8 then raises, and format 9's `result()` does not look. | Format 9's `wait().inexact` reads the same field of the same request, and would be wrong for every sweep. |
| Leave a field out of the list of nodes, which only format 8 reads. | It gives a bare `KeyError`, and breaks the API. |
| Serve a sweep in the form of eigenvalues, whose first output lists them all. | It cannot give means, and is code only for an old client. |

Every request now has the agent `harrow-python/10`, so the next release can tell.

## Test

`test_a_result_says_its_kind_and_has_no_number_but_its_answer`, `test_no_number_is_shown_that_is_not_the_answer`, and `tests/test_older_clients.py`, whose expected failure shows what remains.

## Cost

Users of the older clients must upgrade.

## What an independent test of the fix found

A user's own httpx program was refused as too old, if it sent the three documented headers. The old client spells one of them in lower case and two with capitals, so a node now asks for just that mixture.
Behind a proxy that respells headers that client is no longer recognised, and its jobs may go wide as anybody's do.

The fix had also deleted the only test that a plain submission goes wide, and that a job with `may_hide_rounding` does not. Those are now `test_a_users_own_submission_over_http_goes_wide` and `Precision.AJobThatMayHideRoundingStaysInDoubles`.
