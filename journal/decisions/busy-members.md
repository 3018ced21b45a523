# Why gangs broke on sound machines

**The coordinator gave up members that it had not yet summoned. With the changes below, no gang broke on a sound machine
in [the next run](ledger-under-load.md#the-fourfold-night), against 13 in one of half the size. But 9 and 23 did in the two runs after that, on slower machines.**

We took "node n294 stopped answering" for a member that was starved of its processor. The logs of run C said otherwise. The 13
had 39 to 256 nodes, and most came in pairs: a second gang broke 5 or 6 s after the first, and its coordinator then asked to be moved,
which it does when it hears nobody. So the trouble was at the coordinator. The rest is read from the code; we did not reproduce it on one host.

- With TLS a coordinator has 32 calls under way at once, and keeps 6 connections. So each letter to a large gang is a handshake.
- When a gang was formed anew, a dismissal for every old member went before the first summons.
- Each second it added another summons for every member that had not reported, whether or not the first had left.
  Meanwhile the 5 s of silence ran. When they were up, a further round of dismissals joined the queue.
- A node of 64 MiB keeps 161 sessions, so in a gang of 256 about 95 reports a second were handshakes too.

## The changes

1. **An outbox.** A node has one letter waiting for a job, the newest, and summonses go before dismissals.
2. **Patience grows with the cluster,** from 128 nodes to twice as much at 256: 10 s of silence, 4 s for a call, 14 s for forming.
   A paused node's lease ends after 8 to 10 s anyway. A killed one is still found at once, since its port refuses.
3. **The members of a job with over 128 nodes report every 2 s.** At first this went by the gang, which missed a job with four of 64.

They were not measured one by one, and the threads' priorities changed at the same time.

| only reasoned about | why not |
|---|---|
| Patience by the gang's size | Small gangs would notice sooner. But a member makes its first call before it knows the size. |
| No limit on silence, only leases | A member that reaches the ledger but not its coordinator would never be found. |
| More patience with a stalled gang too | That limit already doubles twice, and would then pass the promised 60 s. |
| Summonses and reports through a tree of members | The cure for gangs of thousands, but a dead relay would make its whole branch look dead. |
