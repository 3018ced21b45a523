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

The command lists all readings. A result counts as fetched only if its low parts were saved, or printed with no file asked for.
A job that may go wide stores another fingerprint than one in doubles, and a request in doubles matches only the latter. `contract` keeps its first job in doubles, so if `submit` has used its key before, it asks again without the mark.

## Test

`tests/test_picking_up.py`, over the 33 calls of `tests/calls.py`.

## Cost

A batch of which some problems were restored can no longer be picked up by name, but by repeating the call with its key. Without a key, the first job's id still gives the problems that were sound.
Two bytes in a job's record. Jobs that format 9 has named wrongly stay so.

## What an independent test of the fix found

**Under `jax.vmap` the name gave the last entry.** jax ran the callback once for each entry, and each job looked like a whole call. The call now has its own rule for `vmap`, in which each job is a part.
Its key is the call's with a digest of the entry's numbers, so a mapped call can be repeated by its key; before, its second entry was refused. A loop such as `lax.map` still makes separate calls.
See `test_each_entry_of_a_mapped_call_is_a_part`.

**The axis of a single reading is undone.** It made `powers` of one length refuse a tree for its sweep's network, and changed its key. Without it the name gives the right number, only not in a list, which the manual had always said.
See `test_a_single_reading_takes_a_tree_for_its_sweeps_network`.

**Keys from format 9 were refused,** for 11 of 44 calls. Several fixes had each changed what a call submits, and no test repeated an older client's call. `test_a_key_of_format_9s_client_finds_its_jobs` now does.

| call | cause | now |
|---|---|---|
| `powers` of one length, `echo` of no step | The added axis. | Found. |
| `evolve` | It no longer sent an `atol`. | Found, unless its tolerance is below 3e-13, its circuit is long, or it has over 4,000 readings. It sends the `atol` again, which our engine ignores. Nodes of format 9 need it for a mean of zero, so the client may again be upgraded first. |
| A batch or samples of which some were restored | The second job had another key, and ran again. | Found if the call has no name. With one, the second job's name has changed, so it still runs again. |
| A circuit from text or qiskit with over 16 computed gates | [K5](9-K5-copies-of-a-gate-shared-its-rounding.md) rounds them differently. | Refused. The older job has other tensors, and may exceed its estimate. |
| A wide scan on eight tensors or more, and an exponent beyond 300 | [K11](9-K11-the-client-dropped-wide-digits.md). | Refused. The older job lacks the digits. |
| Format 9's `contract` of a batch, after its `submit` to our nodes with the same key | Its request is just that of a network that must stay in doubles. | Refused. To accept it would give such a network a wide job's answer. |

A fingerprint that ignored the last bits of the tensors would have found the circuits, but also the job of a call whose numbers truly differ by so little.
