# N838. With one full disk, shards went round among drained nodes for ever

Found by a tester.

## How it showed

Four nodes were drained under a paused job, and one of the five that stayed was full. The drain never ended, and nodes that had been called safe to stop got shards again.

## Cause

The shard that the full node refused went to a drained one. So the spread succeeded, and a narrower code, which the other four could hold, was never tried.

## Fix

A capture is spread over the staying nodes alone, as narrowly as need be. Only if that fails, and a shard is missing, do its drained holders take part.

## Test

`Captures.ANarrowerCodeGoesBeforeDrainedHoldersIfAStayingNodeIsFull`

## Cost

None.
