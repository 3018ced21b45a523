# N600. Many checkpoints at once made a commit too large for etcd

Found by a tester, by arithmetic.

## How it showed

Only in a test. A manifest of 1,024 sections on nodes with long names has 300 KB, and 32 of them made a transaction of 9.6 MB, where etcd takes 4 MiB. Thousands of small ones, piled up behind a stalled ledger,
passed its 4,096 operations too. etcd's refusal makes a coordinator start afresh, which ends all its gangs and loses those checkpoints.

## Cause

`JobBook` limited the sums of a commit, but wrote every manifest that had changed since the last one.

## Fix

A commit takes about 1 MiB of manifests and 1,024 places, and the next follows at once. The places of a slot change together, and with its sum.
Until the last manifest is written, the list of gangs and the demand stay as they were, and no shards are discarded. So the collector spares the shards of a waiting manifest,
a recalled job keeps its coordinator until all is saved, and no status shows a checkpoint that the ledger lacks.

The other transactions were read for the same fault. Each has a fixed size, a batch size, or a few keys for each node. The allocator's has up to three for each job whose coordinator or nodes change in one round, so it would take over 1,000 such jobs.

## Test

`BookInALedger.ManyLargeManifestsTakeSeveralTransactions`, `SoDoThoseThatHavePiledUpBehindAStalledLedger` and `NothingIsGivenUpUntilTheLastManifestIsWritten`.

## Cost

A manifest is encoded twice. During such a burst the job's gangs and demand are shown a few commits late.
