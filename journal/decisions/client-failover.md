# How the client leaves a node that has gone silent

**The problem.** A killed node refuses connections at once, but a paused or cut-off one says nothing. A timeout
handles most requests. A submission is different: its reply rightly takes up to a minute, or an hour if the user
asks for that much planning.

| option (the losers were only reasoned about) | |
|---|---|
| One long timeout | A paused node costs the whole planning budget. |
| Send to a second node after a delay | Plans every large job twice, and a node plans one job at a time. |
| Accept at once, and poll for the plan | A job would have an id before it is safe on three disks. |
| **Ask the node's `/v1/health` every 2 s while waiting** | Kept. A silent node costs about 5 s, whatever the budget. |

The abandoned upload may still go through when the node wakes. So every submission has an idempotency key,
the user's or a random one, and the late copy finds the job already made.

Timeouts start at 3 s and grow by one with each failed attempt, to 12 s: on a host with 1,000 busy nodes a fixed
short timeout could fail at every node in turn. A node that is planning (429) is well, so it does not use up the
client's patience. Nodes are chosen with the system's random numbers, or forty notebooks that all call
`random.seed(0)` would choose the same one.

**A dead machine has many nodes.** With two of 64 destroyed, the 99th percentile of a status request was the 3 s of the first timeout,
for the rest of [the night](ledger-under-load.md#the-fourfold-night): each of their 32 nodes was tried again every 30 s. So after a timeout
the client avoids that host for five minutes, as long as half of the nodes are elsewhere. Asking for the list of nodes instead
would move 583 kB for each client; that was only reasoned about.
