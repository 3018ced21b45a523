# One user cannot hold the planners or the disks

## The problem

A node plans one job at a time, for as long as the submission asks, up to an hour. A user who sent such a submission to every node
and hung up blocked the whole cluster. Revoking the token did not help, and there was no job to cancel. Other clients waited for
ever, because a busy node reset their `patience`. An upload reserved its announced length, so a few bytes held a whole disk.

## Planners

Stopping when the client hangs up cures the accident, but not a user who stays connected. For that we weighed three designs.

| design | verdict |
|---|---|
| A long search gives way when another user's submission arrives. | Clients choose nodes at random, so a sound search of minutes would be ended while other nodes stood idle. |
| Two searches share a node. | There is memory for only one. |
| **The last quarter of the nodes is kept for users who have no job being planned.** | It needs the owner's name in a mark that planning nodes left in the ledger anyway, and one more count of keys. |

The rule holds against any number of greedy users, each of whom can take only one of the reserved nodes. Its price is that one user's
sweep is planned on three nodes of five, or 384 of 512. Administrators are exempt.

The server looks for a closed connection once a second, rather than wait for it to become readable. A socket with pipelined bytes,
or with TLS's closing message, is readable all the time. The same look checks the token.

## Disks

An upload takes room as its bytes arrive, and never more than it leaves free. That needs no tunable, and refuses nothing that could
have been accepted: the node needs as much room again to unpack it, unless it is stored in a type wider than a double.
A user may send each node one upload at a time, which also ends the known way to exhaust a node's memory for requests with stalled uploads.

## Connections on the smallest nodes

A node of 32 MiB that computed, planned 4,080 tensors and held 3,000 idle connections reached 32.1 MiB here, and 34 in an
outside trial. Its gang may take 24 MiB and its planner 8, so 2,048 connections at up to 2 KiB lived on the margins of those two estimates.
Taking their memory from the planner's part would have kept a network of 4,000 tensors from being planned on a busy node of 64 MiB, which is most
of a night. So the number of connections now follows the cap: 256 at 32 MiB, 1,280 at 64, and 2,048 from 88.

## Tests that raced a job

The test of draining failed on a fast machine, because the job was over before the drain began. A longer job would only have moved the
failure to the next faster engine. `tests/holding.py` now stops one member's computing thread with ptrace, from the moment that it exists.
The job advances in steps of 2 ms while the test needs progress, and stands still until the fault has landed. The thread must stir every
2 s, or its node would rightly find it hung. We first thought of a switch in the node that holds a job, but tests should use only what production has.

## The shares of a node, in figures

- Strangers can neither crash a node nor push it over its memory cap. No request body is read before its token is checked, and a node allows only 16
  TLS sessions that have not yet sent a request, 4 for any one address.
- They can keep nothing that others need. Their unfinished requests and unread replies share 512 KiB of their own. When that or the
  connections run out, the address that holds most loses its own first. A guessed token is turned away before it takes memory or a thread.
# Security
A node has 4 MiB for requests and unread replies. Clients get at most half of that and half of its connections, so the rest is always there for other
nodes, and 256 KiB are always there for the administrator. A user gets at most three quarters of what other users leave, and beyond that is answered 503.
When little is left, those who hold more give way to those who hold less, so several users together cannot keep another out either.
Other nodes, the administrator and each user take turns at a node's threads, and users never occupy all of those that wait for the ledger.
