# A cheap control plane

**Problem.** In the night (512 nodes on 32 cores) etcd took 7% of the processor's time, and the nodes' threads that do not compute took 10%. The aim was 4% together.

**Decision.** Speak gRPC to etcd, and renew each lease on a stream that stays open. Give etcd's timers 2 ms of slack. Let a write's witnesses answer from their own copies. Trim the heap only when it has grown.
No timeout changed, so failures are noticed as soon as before. **The aim was missed:** etcd now takes 4.7%, and the other threads 7.1%, of which 2.9% is planning and saving checkpoints.

## What the time goes to

One night, seed 81201, on 32 cores of an EPYC, with `perf record -F 99`, after the changes: 5,592 CPU seconds, including the cluster's start. The 7% and 10% are from another machine, so the comparison is rough.

| thread | % | |
|---|---|---|
| compute | 85.1 | |
| etcd | 4.7 | 35% of it in the kernel |
| the benchmark's Python | 3.0 | |
| planner | 1.25 | |
| saving, transfers and disk lanes | 1.7 | bulk data, not control |
| chores | 0.70 | 14% of it interrupts to other cores, from trimming |
| HTTP loop | 0.67 | |
| hang watch | 0.58 | reading /proc |
| members' reports | 0.48 | |
| lease | 0.36 | |
| allocator | 0.24 | mostly 507 nodes that wake twice a second and find that they do not vote |

etcd served about 140,000 calls: 51,800 renewals; 20,900 reads of statuses, two thirds of them the benchmark's own probe; 21,000 from chores; 12,700 from registering; 12,600 of the voters' probes; and only 1,400 commits of coordinators. There were 5,300 handshakes.
So progress commits, the first suspect, are not the cost.

An idle etcd's profile (64 nodes): Raft's streams 30%, Go's scheduler 22%, Go's monitor thread 18%, garbage collection 3%, the leader's metrics 2%. Every linearizable read is a round of heartbeats, and a witnessed read is three of them.

## Options

Four idle clusters of 128 nodes ran side by side on five busy cores, for 30 s:

| | etcd, cores | a node's lease thread, µs a second |
|---|---|---|
| JSON gateway | 0.65 | 346 |
| gRPC, renewals on a stream | 0.44 | 205 |
| and `GOMAXPROCS=2` | 0.44 | |
| and `GOMAXPROCS=1` | 0.41 | |

- **gRPC through nghttp2, with a connection for each concurrent call.** Chosen. The gateway turns each request into a second one, through TLS on loopback. libcurl can speak HTTP/2, but has no good way to keep a stream open both ways.
- **One multiplexed connection to each member** would save some memory. Not built: whichever thread drives the socket would hold up all the others when it is starved or hung.
- **Fewer Go threads** gain 7% at best, and would cap a leader at one core. Not taken.
- **One round of Raft for a witnessed read,** with two witnesses that answer from their own copies. It would remove about a third of etcd's work. Not built: if the first member is damaged and the other two lag, a read could be stale while six members vote, or for a key that was created and deleted.
- **Renewals through a neighbour** would tie one node's lease to another's health. With a stream, a renewal is one small frame each way.
- **Not reading the state of a thread that has just run,** in the hang watch, would hide a disk that crawls under an unwatched thread. Not taken.

A second such trial gave etcd 0.69 cores with the gateway, 0.50 with gRPC, and 0.41 in a later build. An idle cluster hardly writes, so that step is most likely the timer slack.
The local witnesses were not timed by themselves. The rarer trimming showed no gain at rest.

A later night, on a Zen 3, gave etcd 3.4% of all cores, the HTTP loops 2.2%, and the unnamed threads 2.3%.

## What is left

A full account of a later night gave etcd 196 of 6,358 core-seconds, the chores 28, the hang watch 25, unnamed threads 25, the HTTP loops 15, leases 11 and the allocator's threads 10. That is 4.9% together, so the aim is still missed.
Three idle clusters of 96 nodes then ran side by side on four busy cores, for 30 s:

| | etcd, cores |
|---|---|
| as it is | 0.179 |
| `GOGC=400` | 0.188 |
| Raft's heartbeat every 200 ms, and not 100 | 0.181 |

Neither gains, so neither was taken. etcd takes five times as much in the night, so its cost is the requests, and not its timers.

- The hang watch now lists a node's threads only when they have changed. That was not timed, and can gain at most 0.4%.
- An allocator's thread on voters alone would save one thread of 11, and 0.16%. Not built: another thread would have to start it, so the first job after a recovery would wait for that one too.

## How clients are answered

Every answer about a job is a linearizable read of the ledger. A node caches nothing about jobs, so it cannot be stale: it answers, or says why it cannot.
Requests that arrive during one read share the next, and those that wait for a job share one etcd watch.
Lists are made on threads of their own, one at a time for each user, so a crowd that lists slows only itself.
