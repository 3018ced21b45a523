# N47. An idempotency key such as "β = 0.4" could not be sent, and one that ends in a space looked like an outage

Found by a developer, while fixing or checking other bugs.

## How it showed

The first raised `UnicodeEncodeError`. The second was tried on node after node until the client's patience ran out, and raised `Unavailable`.

## Cause

The key went into a header unchecked, and httpx encodes those as ASCII.

## Fix

It is sent as UTF-8. One that is not printable text, or has a space at either end, is refused at once.

## Test

`test_a_key_may_be_any_printable_text` in `tests/test_job_identity.py`.

## Cost

None.

Checked independently of the code: 15 keys and names that differ only in case, spaces, escapes or Unicode form each found their own job, or were refused.
