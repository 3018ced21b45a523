# N700. A drain overlooked a checkpoint that was committed while it was being read

Found by a tester.

## How it showed

By reading, and then in a test. A node that held shards of the job's only checkpoint was called safe to stop.

## Cause

The drain read a manifest that named the node. That checkpoint was then superseded, and its shards removed. So the node answered that it had none of them, which [does not count](N462-lost-shards-hold-up-a-drain.md), and the successor was never looked at.

## Fix

That of [N625](N625-checkpoint-on-its-way.md): before the manifests are read, the successor is either committed, or is found on its way.

## Test

`CareOfARunningJob.ADrainIsNotMisledByACheckpointThatIsSupersededWhileItIsRead`.

## Cost

None beyond that.
