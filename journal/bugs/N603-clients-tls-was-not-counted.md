# N603. A small TLS node went over its memory cap under a crowd

Found by a tester.

## How it showed

A voter of 33.47 MiB coordinated and computed a job that filled it, planned 2,000 tensors, and served crowds of unread requests. It reached 33.84 MiB, in one run of eight. Two later runs reached 33.2 and 33.4.

## Cause

At the peak of such a run it had 43 threads, whose stacks held 2.3 MiB, 1.2 MiB of the libraries' data, and 19 MiB of heap beside its tensors. No single leak was found.
But the 3 MiB set aside for TLS are all promised to peers' sessions and the node's own calls. Clients' handshakes and kept sessions, up to 1.3 MiB, were counted nowhere.

A profile of the heap showed 1 MiB in the server's sessions. It told no more, since the node did not survive the profiler.

## Fix

With TLS, planning leaves 2 MiB more. Four runs then peaked at 31.9, 32.2, 32.5 and 32.8 MiB.
The 8 MiB for the rest of the process are still a measured allowance and no enforced limit, so the README's advice on small nodes stays.

## Test

`ConfinedPlanning.LeavesRoomForTheTlsOfPeersAndOfACrowdOfClients` checks the sum. The overrun itself is too rare for a test.

## Cost

A TLS node has 2 MiB less to plan in. Beside a gang that fills it, a node of 40 to 640 MiB has 5 MiB instead of 7, so it sends more large networks on to another node. The memory of gangs is unchanged.
