# N663. A refused drain was carried out when a paused node woke

Found by a tester.

## How it showed

`harrow drain` met a paused node, moved on, and was refused because only 4 nodes would stay. The operator put other nodes back. When the paused node woke, it drained the node after all.

## Cause

Since N528 a change claims its `Harrow-Call`, but a refusal did not. So the late copy was judged afresh.

## Fix

A refusal claims the call too, and stores its reason. Every other copy repeats that reason. If another copy has drained the node first, the answer is the present state.

## Test

`test_a_drain_that_was_refused_stays_refused`.

## Cost

One more read for each drain, and about 130 bytes in the ledger for good for each refused one. The record `users/call/` may now hold a text.
