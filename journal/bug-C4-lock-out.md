# C4. Idle connections with no token, or one user's waiting requests, locked everyone out

## How it showed

Sixty chunked requests for the status page, which never sent a body, made a node answer 503 to all. A thousand with half a chunk header
pushed a node of 56 MiB over its cap. With TLS, 120 waiting requests of one user kept out even the administrator who would revoke them.

## Cause

Public requests, guessed tokens, all users and the administrator shared one budget. What the parser had not yet taken was counted nowhere.
Found while reading: clients could also take every connection of a small node, and queue without limit ahead of others for its six slow threads.

## Fix

- A public route takes no body, and is answered at once on the event loop.
- A token's signature is checked before anything is charged, so a guess is a stranger's.
- The administrator has a reserve, and a user holds at most three times what they leave to the others.
- Unparsed bytes are charged to their request.
- A client's request is charged at least so much that clients fill only half of the connections.
- Parties take turns in each lane of threads. Of the six slow ones, a user gets at most four, and all users five.

## Test

`tests/test_hoarders.py`, plain and with TLS; `Shares` and `ThreadLane` in `src/wire/server/budget.test.cc`.

## Cost

By these rules, one user may have about 75 requests waiting at a node with TLS, where it was 120; further ones get 503, and the client moves on.
Four users who conspire can still keep other users from a node, but neither its peers nor the administrator.
