# HTTP in a node of 64 MiB

A node has about 10 MiB and 16 threads for everything but computing, yet 1,000 peers may call it at
once, uploads run to gigabytes, and anyone can connect.

A thread for each connection, or one pool for all handlers, were ruled out on paper. The first breaks
the thread limit. With the second, two nodes that each store a blob on the other can fill their pools
with waiting handlers, and neither serves the other. So handlers run in *lanes* (quick, disk, slow),
and wait only on lanes before their own. A lane's threads exist only while it has work.

Beast parses, but does not read: its streams keep a buffer for each connection, and would write
uploads to disk on the thread that watches every socket. Here a waiting connection has no buffer, and
a body goes through the stack of one of two transfer threads.

Private memory of a real node (a voter, 3.5 MiB when idle) under floods, one after another, and the
time to answer a client meanwhile:

| flood | memory | a client's request |
|---|---|---|
| 6,000 silent connections | 5.7 MiB | 4.7 ms |
| 2,000 unfinished heads of 1,500 headers | 8.6 MiB | 4.6 ms |
| 2,000 requests with a false token | 6.3 MiB | 4.0 ms |
| 800 stalled uploads | 6.9 MiB | 4.1 ms |
| 500 stalled calls of 500 kB, with the cluster's secret | 9.5 MiB | refused with 503 |

I first allowed 4,096 connections, thinking them nearly free. They cost 1.1 KiB each, and the last
row reached 11.3 MiB, so the limit is 2,048. Beyond it the longest idle connection is closed.
