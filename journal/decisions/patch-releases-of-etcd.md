# Later patch releases of etcd are tried, not refused

## The problem

Harrow reads and writes etcd's log, so a node took only 3.4.23 and 3.5.16. That also refused the patch releases that mend etcd's own faults.

| option | why, or why not |
|---|---|
| Take any patch by its number. | A change of layout would first show in a restart after a power cut, at the worst time. |
| List more releases. | The list is old a month later. |
| **Try the program at a node's first start with it.** | It costs two starts of a lone member, once for each release and node. |

The trial begins a log by hand and starts etcd on it; uses conditions, a lease, an old revision, the hash and two metrics; kills it; reads its log and walks its database; appends an entry; and starts it again.
It has one member, so it does not try joining, snapshots between members, or the messages that Harrow sends as a peer.

`harrow doctor` only warns, since it may run beside a node that has those ports.

## Tried

etcd 3.5.37, built from its Go module, passed the trial, and both tests of `tests/test_archive.py`, which found, restart, recover and grow a ledger. The rest of the ledger's tests were not run on it, so it is not listed as tested.
The test in `tests/test_operating.py` wraps the installed etcd, and has it fail by turning its quota on.
