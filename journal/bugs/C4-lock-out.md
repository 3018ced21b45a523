# C4. Idle connections with no token, or one user's waiting requests, locked everyone out

Found by the review of `6b9627d`, independently of the code.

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

## Users who conspire

Each took three quarters of what was left, so four left 7 KiB, and every other user got 503. A reserve for each of forty users would have taken most of the budget.

So room is taken back instead. When less than 192 KiB is free for users, one who asks recalls the newest requests of the user who holds most, if that is more than their own. A recalled wait is answered at once with the
job as it is, and a recalled connection that waits for its client is closed. Uploads are never recalled. `Recalls` in `budget.test.cc` has the rule, with 4 and with 39 such users, and
`test_users_who_conspire_keep_nobody_out` has five on a real node. Five of its six cases fail without it. With 30 users flooding one node of 56 MiB in all three ways, plain and with TLS,
another's 60 requests were each served at once, their submission took about a second, and the node kept its cap.

On a node that is so full, `?wait=` may return early, and a heavy user's slow download may be cut, and must then begin again. With dozens of flooding users, another's first attempt may still get 503, and then makes room for the next.

Checked independently of the code: the wire suite, `tests/test_hoarders.py` and 120 slow downloads at once ran under the thread sanitizer with no report; reading found [N361](N361-request-dropped-by-two-threads.md).
Forty users fetched results slowly from one node with TLS. With one download each, none was cut. With four each, all were done in 24 s, after 382 cuts; before recalls it was 18 s and 106.
