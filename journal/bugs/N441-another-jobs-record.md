# N441. A page of another job's tensors, checkpoint or snapshot passed for this job's

Found by a developer, in looking for other cases of [N440](N440-lost-write-drops-slices.md).

## How it showed

In the tests, and not on a cluster. A disk that loses a write gives what lay in those blocks before. In a scan over many networks of one structure, that can be the same page of a job that has ended.

## Cause

Checksums covered a record's place in its file, but nothing that told jobs of one structure apart.

## Fix

Each leaf file has a random identity. Its pages' checksums cover it, the job's plan names it, and the checkpoints' checksums cover it too. A file of snapshots has an identity of its own.

At first the plan took the identity from the file, at the end of planning. That missed a file which, while its job was being planned, came to be read as another job's, whole. Now the identity is drawn before the file is written, and stays in memory (`LeafFile`).
Every reading in planning asks for it, and so does the check before the file is stored. [N720](N720-another-jobs-upload.md) is the same for the upload.

## Test

`LostWrites.NoPageOfAnotherJobsTensorsIsUsed`, `LostWrites.NorAreAllOfThemOrThatJobsCheckpoint` and `SnapshotTest.ASnapshotThatAnotherJobLeftInItsPlaceIsNeverUsed`. For the whole file, `SwappedLeaves`.

The second of these at first failed now and then: it wrote one file over the other, and a smaller identity takes a byte less. It now replaces the file, and asserts the same.

## Cost

Leaf files are of format 2, captures of 3 and plans of 12.
