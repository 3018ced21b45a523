# N33. A sound checkpoint was thrown away for what a member's own disk misread

Found by a developer, while fixing or checking other bugs.

## How it showed
A node's disk misread pages of the job's leaves for a while. The job had saved step 7,282, and went on from step 0.

## Cause
Any failed checksum between a restore and the next operation was put down to the checkpoint. Nobody was blamed, so the same node tried again,
and the second failure deleted the manifest. That broke the rule of [L3](L3-checkpoint-of-absent-holders.md).

## Fix
Only a capture's own checksums speak against it (`CheckpointDamaged`). They are applied to bytes that have come from the holders and passed the shards'
checksums, and that no local disk has touched. Any other damage is the member's own, and another node takes its place.

## Test
`test_a_checkpoint_is_not_given_up_for_what_its_readers_own_disks_misread` in `tests/test_absent_holders.py`. `ExecutorTest.NeverResumesFromADamagedCapture` now expects the narrower error.

## Cost
None. A member whose memory damages the same restore twice can still cost a checkpoint.
