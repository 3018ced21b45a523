# F10. `harrow down` deleted results that nobody had fetched, without a word

## Cause

`down` removed the folder unless it was given `--keep-data`. The safe thing was the option.

## Fix

`down` stops the nodes, and then keeps the folder if it has an unfinished job or an unfetched result. It names them, says how to go on, and exits with 0, since it has done what it is for.
`--discard` removes all. Closing a `LocalCluster`, the end of `--parent` and a new cluster's failed `up` pass that.

| how to know | why, or why not |
|---|---|
| Ask the cluster before stopping it. | A job can be accepted between the question and the stop. A cluster that is stopped already, or has no quorum, cannot answer. |
| Note each fetch in the ledger. | The same, and a write for each job of every production cluster, which has no `down`. |
| **Read the disks after the stop.** | [The archive](../decisions/archive.md) has every job that a client was told of. A node notes each result that it serves as an empty file in `fetched/`, if `up` has made that folder. |

A result is fetched once `GET /v1/jobs/ID/result` has been answered, which both clients do for scalars too. Every doubt keeps the data: a lost note, an archive file with no readable copy, a folder of the release before.

That fell short, as a check made independently of the code showed: `harrow result` downloads a tensor even if it only says "too many entries to print", or then fails to save it.
So the command downloads with `fetched=false`, and tells the cluster once the user has every entry.

## Test

`tests/test_down.py`. At e27441a8 its first `down` says nothing and removes the folder.

## What is left

A download by Python or curl that breaks off counts as a fetch. A folder that e27441a8 made always needs `--discard`.

## Only the client's word counts

Checked independently of the code, a `HEAD` request still counted as a fetch, and so would a download that broke off. A node cannot know what became of the bytes that it sent.
So no download counts now. The command and the Python client say `fetched=true` once they hold the whole result, at the cost of one more request. Users of curl pass `--discard`, or say so themselves.
