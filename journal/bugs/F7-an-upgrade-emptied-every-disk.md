# F7: a new format meant emptying every disk

**How it showed.** At e27441a8 a folder of 6b9627d was refused, and the guide's upgrade was to empty every node's data. Five changes of format had each cost all jobs, results, tokens and quotas.

**Cause.** Records were positional and refused trailing bytes, so any new field changed the meaning of every stored byte. Calls, the ledger's key and the folder's mark all demanded equal formats.

## How records grow

| option | why not |
|---|---|
| Protocol Buffers, or tags on all fields | A schema beside each of about 150 structs, and a converter for format 6. Not built. |
| A length or a count before each struct, which was the first plan | Every record's bytes change, even a node's id. Reading the code showed six places where those bytes are hashed and the hash is stored: idempotency keys, fingerprints of submissions, the identity of a capture, the seed of a shard's checksums, the quarantine's keys and plans' digests. Each would have needed the old writer for ever, beside an old reader. Not built. |
| **An appendix that holds only added fields, and only those that differ from their defaults** | Chosen. |

With the appendix, format 6 *is* the new format with nothing added. There is one reader and one writer, no migration, and no moment at which a power cut finds a ledger half converted.
A struct that grows names the number of fields that it had, and a test compares 23 stored types' layouts with the released ones.

Its costs: a record with an appendix is parsed twice, since only parsing shows where the appendix begins (not timed); an added field that is set takes three more bytes; and no field can ever be removed.

An older reader skips unknown fields, as Protocol Buffers do. For a plan that would silently compute something else, so plans refuse them.

## When a cluster changes its format

- *When all live nodes have the new one* was the first rule. After a power cut, upgraded hosts that boot first would then lock out slower ones that hold copies. So all known nodes count, and the operator drains one that is gone.
- Reading the nodes and raising the key are two steps, and an old node could register between them. Registration therefore writes a key on which the raise is conditional, and is itself conditional on the format's key.
- Nodes of format 6 refuse every other format's calls, so that step cannot roll. Their ledger is taken over once no lease is left. The voters stop last and cannot give theirs back, so the restart took 11 s longer than a plain one.
  A node of format 6 does not make its registration conditional. One that was paused between its check and its registration can still be listed afterwards; all its calls are refused.

## Tests

`tests/test_upgrade.py` starts a cluster that e27441a8 stopped, with finished, cancelled, deleted and half-done jobs, tokens and a quota. It also rolls a build with the next format's number through a cluster under load.
That build differs only in its number, so skipping of fields is shown by the codec's tests alone. The two tests which demanded that a *newer* node be turned away now demand it of an *older* one.

Recording the fixture took eleven tries. Jobs ended while later ones were being planned, or during `harrow down`, which stops the voters last; and random states gave an archive of 20 MB.
States of two particles are dense work for that release, and compress to almost nothing.

## Checked independently of the code

Rolling from e27441a8 host by host, against the guide, lost nothing. But the upgraded nodes called the old ones "missing", and suggested `harrow recover`, which could have started a second ledger.
Without a quorum, a node that refuses our format now stops both the restart and the recovery, and is named.
