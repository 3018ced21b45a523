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

## What is read of the files of etcd, and what is appended

`member/wal/*.wal`, in the order of their names, are frames: a little-endian 64-bit word, a record,
and padding to 8 bytes. The word's low 56 bits are the record's size; a zero word ends the file. A
record is a Protocol Buffers message of a kind, a CRC-32C over the data of all records so far, and
data: the member's id, a log entry, or Raft's term, vote and commit mark. A bad record in the last file
that has an all-zero sector was torn by a power loss, and ends the log. Any other is damage.
The checksum covers only the data. So the rest of a frame must be exactly as etcd writes it, and the data must fit the kind.

`member/snap/*.snap` hold a log position and, as JSON, the members at that position. Later changes of
members are entries in the log. A snapshot counts only once the log has a record that names it, so one that a power loss tore is ignored.
A log that begins after its newest snapshot is damaged.

`member/snap/db` is a bbolt file: pages of a B-tree, each with its own number, its kind and its elements. `database_tree.cc` walks it as a start of etcd would, and never writes it.

Harrow only appends to these files, and only while no etcd runs on them. In a restart it adds entries from a newer log, and raises the term and the commit mark.
If four voters have lost two disks, it also writes an entry of its own, which is empty or ends the bypassing of a member; and on one of the two it begins a log that has no entries.
In an operator's recovery it also moves the commit mark to the end of the log, after an entry with the member's new address if that has changed. If no log is left, it begins one whose only entry adds the member.
