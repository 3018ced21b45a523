# N870. A leader that lost large packets one way, or only at its port for peers, still stopped the cluster

Found while fixing [N758](N758-large-packets-lost-at-etcds-ports.md), and then shown on real processes.

## How it showed

Packets of over 1,400 bytes were dropped only as they left the leader's etcd; or both ways, but only at the port for peers. In each case no job ended in 75 s, and nobody took the lead.

## Cause

The large probe of N758 goes to the port for clients, and its answer is small. Raft's entries take the other port.

## Fix

A follower whose probe was answered also has the leader's port for peers echo 10 KiB. If that is lost, it counts as a read that was held up, so three followers must find the same for 6 s before the leader is missed.
That port has no large answer, but its redirection from a doubled slash repeats the query. Any answer or refusal will do, so an etcd that did otherwise would blame no leader.

In the same two cases the longest gap between jobs was then 23 and 29 s. With large packets lost only on their way to that port, the lead moved after 14 s.

## Test

`SlowReadsTest.AndOneThatLosesLargePacketsOnlyAtItsPortForPeers`, and the scene `leader_sends_its_peers_no_large_packets` in `tests/faults/test_standstills.py`. It drops them at both ports: with the port for peers alone, the old code got through in about a minute, so that scene showed nothing.

## Cost

Another 40 KiB a second each way at the leader, and one more connection, of about 100 KiB, on each follower's node.
