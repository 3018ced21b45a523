# C3. A stranger or a user who did not read their replies broke every running job

Found by the review of `6b9627d`, independently of the code.

## How it showed

About 110 connections a node from one address, with a tiny TCP window, broke 22 to 27 gangs in a minute. A user could do the same by
asking for `/metrics` and not reading.

## Cause

A reply that waited for its reader was charged to the node's whole budget of 4 MiB, whoever had asked. Heartbeats, joins and checkpoints need that budget too.

## Fix

Each request has a *party*: other nodes, the administrator, or one user. Its reply is charged to the same party (`wire/server/budget.h`).
Clients together get half of the budget at most. One reply that does not fit may be held outside it, for each kind of party, so a long list still arrives.

Strangers get none of it. Their replies, and all refusals, share 512 KiB with unfinished heads, and such a connection may be closed at any time to make
room. The address that holds most goes first (`wire/server/expendables.h`).

## Test

`Hoarders`, `Shares` and `Expendables` in `src/wire/server/budget.test.cc`, and `test_a_user_keeps_nobody_out_and_can_be_revoked` in `tests/test_hoarders.py`.

## Cost

One user's requests and replies get 1.3 MiB of a node, where they had 2 MiB for requests. Up to three replies beyond the budget may be in memory at once, where there was one.
