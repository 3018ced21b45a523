# N703. A node whose damaged copy was the last was safe to stop

Found by a tester.

## How it showed

By reading, and then in a test. Two copies of a result are lost, and the third is read wrongly twice, by a fault that passes. Its node, which such a fault gives reason to drain, was called safe to stop.

## Cause

Since [N622](N622-lost-blob-holds-up-a-drain.md) a copy does not count if its node has no file for it. The node did not look in `damaged/`, where a copy waits to be read rightly.

## Fix

It does, and the drain waits until the repairer has replaced that copy, from another or from itself.

## Test

`Care.ALastCopyThatWasReadWronglyHoldsUpADrainUntilItIsReadRightlyAndMoved`.

## Cost

A last copy that has rotted for good holds up the drain until its job is cancelled or deleted. The drain names the job. The reply to `look-for-copies` has changed, within format 6.
