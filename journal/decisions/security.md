# TLS in a node of 64 MiB, and what "authenticated" meant

Figures are from one 32-core machine at a load of 100 to 280, so trust processor time and memory, not seconds.

## Certificates that nobody hands out

etcd's authority was already derived from the cluster secret. The choice was between that and a
certificate issued to each host (only reasoned about). Issuing keeps the authority's key off the nodes, but every node
holds the secret anyway, and Slurm names the hosts only after the job has started. So each node signs its own, and
`harrow certificates` writes just the secrets and `ca.pem`. The price is that no one node can be revoked.

The node's port has a second authority, on P-256, since browsers take no Ed25519. For the same browsers it asks for no client
certificate: a peer shows the secret once it has verified the other end, which proves as much.

## Gang traffic was not authenticated

The handshake was sound: a recorded one cannot be finished. But each message ended in an XXH3 with a secret seed,
which is no defence against someone who rewrites packets. And copies of one overheard hello were all kept, so 2,048 of them
pushed real members out of the lobby (found by reading). Copies are now dropped, and with TLS the seal is a GMAC.

| all-to-all, 8 × 1 MiB, three alternating runs | CPU s/GB |
|---|---|
| XXH3 | 0.96, 0.96, 0.82 |
| GMAC | 1.08, 1.14, 0.95 |

Loopback keeps XXH3, since traffic is half of a night's work there and nobody is on the path.

## Memory

A bare connection takes 1.1 KiB, and one in a handshake some fifty times that, so 2,048 of those would pass the cap.
Closing the oldest, as for bare ones, would fail an honest crowd. So connections *wait* without a session for one of 16
places (`server/doorway.h`). A request's session is charged to the budgets that requests already had.

| one voter, floods one after another | plain, MiB | TLS, MiB | a new client waited, with TLS |
|---|---|---|---|
| idle | 3.7 | 4.3 | |
| 4,000 connections of junk and stalled handshakes, from 1 address | 6.4 | 5.5 | 4 ms |
| from 8 | 6.4 | 6.1 | 0.4 s |
| from 100 | 6.5 | 6.0 | 0.4 to 1.4 s |
| 500 stalled uploads with a token, and 2,000 of those connections | 7.6 | 8.3 | 3.4 s, then 503 |

The longest wait in any run was 5.4 s. These were taken with 64 kept sessions, before the change below.
A plain node that does not vote had 2.8 MiB before all this, and has 2.8 to 2.9.

## Wrong guesses

- **The server is the costly side.** It is the client: libcurl builds a whole TLS context for each connection, and a
  coordinator called all its members at once. A batch now has 32 calls under way, and the rest queue. I first allowed 20, with which
  no survey of 32 nodes ever formed: each of its calls waits for all the others. Other figures here were taken with 20;
  with 32, the highest node in the gang of 120 below reached 17.9 MiB.
- **64 kept sessions will do.** With a gang of 120, at a load of 270, one of two runs broke twice before its first step
  ("stopped answering"). Members report in turn, so closing the longest idle session closes the next one needed, and
  every report costs a handshake. I infer that this was the cause. Now a session in use keeps its place, and there are 160, or 1,000 on a node of 5 GiB.
  Two runs since had no break. Gangs larger than that number are untried.
- **2 MiB covers it.** In that run the highest node reached 19.1 MiB, against a bound of 16.9. So it is 3 MiB. It comes out of the reserve for
  planning and not out of the pool, so that a job that fits a plain cluster also fits with TLS.
- **Without session tickets a handshake is quicker.** It took 48 ms. With nothing to send, the server delayed its
  acknowledgement, and a client with Nagle's algorithm held back its request. Acknowledging at once made it 3 ms.

## Time

A new connection with one request costs the node 0.7 to 1.5 ms of processor time, against 0.14 ms.

| 8 nodes, 32 MiB each, three alternating runs | plain, CPU s/GiB | TLS |
|---|---|---|
| protecting a checkpoint | 3.5, 3.4, 3.8 | 7.4, 6.6, 7.0 |
| restoring it | 2.3, 2.6, 2.4 | 5.1, 4.0, 4.6 |

Protecting took 0.27 to 0.30 s plain, and 0.36 to 0.63 s with TLS. Besides the cipher, TLS loses `sendfile`, and
makes a system call for every 16 KiB. The kernel's own TLS might win that back, and was not tried.
