# N529. Nine small breaches of the documented interfaces

Found by a tester.

## How it showed

| what | before | now |
|---|---|---|
| `harrow submit --out FILE` without `--wait` | Succeeded, and left the old file. | Waits, and writes it. |
| `inputs`, `output` or `size_dict` twice in a network | The two were joined. | Refused. |
| A tensor `t2` that `inputs` does not list | Left out. | Refused. |
| `harrow submit --key` with a line break | Two keys made one job. | Refused, as in Python. |
| A filter for an unknown state | An empty list. | Refused. |
| `result.number`, if environments made the result a blob | Null. | The value. |
| `contract(client=, idempotency_key=)` | `TypeError`. | Works. |
| `einsum` of singles into singles | `TypeError`. | Works, as in numpy. |
| `contract` while another thread forks | Waited for the fork to end. | Returns. |

## Cause

Most were checks that nobody had written. `number` was read from the bytes in the ledger, which a large result does not have. `einsum` judged the cast from the doubles that it computes in.
`contract` waited for the end of a pipe that the fork had a copy of.

## Fix

As in the table. `JobResult` now carries the number, which is checked against the fingerprint of the result. The reader of the pipe stops at a last line.

## Test

`tests/test_interfaces.py`, and two more cases of `Network.RefusesABadStructureByName`.

## Cost

`JobResult` has a new field, within format 6. A file with a spare array named like a tensor must drop or rename it.
