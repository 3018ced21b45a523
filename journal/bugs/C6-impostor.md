# C6. A plain cluster sent its secret to whoever listened at a dead node's address

Found by the review of `6b9627d`, independently of the code.

## How it showed

A process with no token bound the port of a node that had been killed, was sent the cluster's secret, and deleted another user's job with it.
The command and the Python client would send it their tokens too.

## Cause

Without TLS nothing verified the server, and each request carried `Authorization: Bearer`.

## Fix

Each new plain connection begins with [a hello](../../docs/formats/hello.md), in which the server shows that it knows the token already and is at the address that
was dialled. Only then is anything sent, so an impostor gets no secret, sees no data and forges no reply. A user's token now has a signature of
128 bits instead of 64, since the hello gives away its other parts.

## Test

`tests/test_impostors.py`, with an impostor that agrees to everything and one that relays to a real node.

## Cost

One more round trip for each new connection without TLS. Users' tokens of earlier formats are void. A wrong token is reported once every address has been
tried, since one refusal may be an impostor's. A plain cluster can be reached through a tunnel only at `127.0.0.1` or `::1`, and not through a proxy that reads HTTP.
curl and browsers work as before, and verify nothing without TLS.

## Not taken

TLS by default would have ended plain `curl` on a local cluster. Signing each request keeps the secret, but still gives an impostor the data and lets it answer.

## A side effect

The store's tests put a slow relay before a node, and the hello turned that away, so three of them passed without any slowness. The relay now answers the
hello itself, and those tests check that a request went through it.

Checked independently of the code: the slow relay's change was read. It answers only the hello, passes all else at its rate, and each of the three tests gained an assertion and lost none.

## Another user's relay at 127.0.0.1

A node answered a hello for `127.0.0.1` whoever passed it on, since that may be a tunnel. So another user who listened in a tunnel's place, or at its far end, was sent the token.

Now both ends ask the kernel who holds the other end of their connection. A node answers such a hello only to a process of its own user's or root's, and says in its answer that there is a tunnel. The client then
goes on only if the tunnel's entrance is its own user's or root's. `test_another_users_relay_at_localhost_is_told_no_token` puts the relay in a tunnel's place, before it and behind it. All three fail without this.

A tunnel to a plain cluster must now begin on Linux, and end in the account that runs the cluster. Any other takes TLS. Direct connections cost nothing more.

Checked independently of the code: on a cluster of an account other than root, the command and the Python client were served directly, also from another account, and with netlink sockets made to fail.
A relay of the cluster's account served at `127.0.0.1`, `localhost` and `[::1]`, but not a client of another account, nor one without netlink. No real `ssh` was tried.
