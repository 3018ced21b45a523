# N1720. A recovery took a live job's idempotency key away

Found by an independent test of the core. While one submission was being planned, another with its key was accepted and deleted. The first was then accepted. After a recovery from an old log, repeating it made a second job.

## Cause

Of two jobs that have had one key, `reclaim_key` gave it to the greater id. But an id is drawn before planning, and the key is claimed after it.

## Fix

A job that claims a key notes its *turn*: a second id, drawn after the key was last freed. Its transaction fails, and draws again, if the key may have been freed in between. The greater turn keeps the key.

Not chosen: the time of acceptance, which would make plain reuse of a key depend on the nodes' clocks.

## Test

`Snapshots.AKeyReturnsToItsLastHolderThoughThatDrewItsIdFirst`.

## Cost

Two more reads of the ledger for a submission with a key, and up to 256 empty entries.
