# K1. A name gave only the problems that had gone wide

Found by two independent tests, of the clients and of changes of plan.

## How it showed

`contract(..., client=client, name="scan")` of seven temperatures redid two in wide arithmetic. Next morning `client.job("scan").result()` and `harrow result scan` gave those two, at other places, with no alarm.
So did `contract_many`, `einsum`, `amplitudes` and jax. One test over every kind of call then found more:

- `harrow result` of `powers` or `echo` gave the last reading alone, and `--out` saved it as the value.
- `powers` of one length gave a list, and its name a number.
- A key that was repeated with `doubles_only` gave the first job, which had gone wide.
- A part without a name had no mark at all, so the status page showed its value as an answer.
- `harrow result --out` of a wide result marked it as fetched without its low parts, and `down` then deleted those.

## Cause

Five places made further jobs, and each chose their names and keys by itself. A name means its newest job, and the one in `lost_digits.py` kept the name.

## Fix

Every further job gets its options from `further_job` in `parts.py`, and must say what it is to the answer: all of it, a part, or an aside. Only the first kind keeps the name. [The decision](../decisions/what-a-name-gives.md) has the other designs.
A call on a cluster always has a key, so Ctrl-C in a second job says how to find both. The header `Harrow-Part` marks a part in the job's record, named or not.

The command lists all readings. A sweep of one length has its axis in the job itself. A result counts as fetched only if its low parts were saved, or printed with no file asked for.
A job that may go wide stores another fingerprint than one in doubles, and a request in doubles matches only the latter. `contract` keeps its first job in doubles, so if `submit` has used its key before, it asks again without the mark.

## Test

`tests/test_picking_up.py`, over the 33 calls of `tests/calls.py`.

## Cost

A batch of which some problems were restored can no longer be picked up by name, but by repeating the call with its key. Without a key, the first job's id still gives the problems that were sound.
Two bytes in a job's record. Jobs that format 9 has named wrongly stay so.
