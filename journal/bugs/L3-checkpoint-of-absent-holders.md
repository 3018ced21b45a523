# L3. A confirmed checkpoint was thrown away while its holders were merely away

Found by the review of `6b9627d`, independently of the code.

## How it showed
Three of eight nodes came back 10 s late from a power cut, or a partition healed, and the job was at step 0. No disk had been touched.

## Cause
A holder that was not live counted as one that had lost its shard (`JobFiles::open`, `CaptureStore::examine`). After two such tries, 0.1 s apart, the
coordinator deleted the manifest. It did the same when three members could not read a checkpoint, whatever the holders said.

## Fix
A checkpoint leaves the ledger only when its holders answer that it is gone, or a later one supersedes it. Otherwise it is *set aside*
(`coordinator/absent_holders.h`). The job waits up to 35 s, paused and with the reason, and then goes on from what it can reach. Checkpoints that
it takes meanwhile get other keys, so the manifest that repair keeps up to date is never rewritten. The coordinator looks for the holders each second.
When they answer, it ends any gang that is behind the checkpoint, and the next one starts from there. If it still cannot be read, the next look is
put off for twice as long each time.

## Test
`HoldersAway` in the simulator, `Restoring`, and `tests/test_absent_holders.py` on real processes.

## Cost
If three holders are gone for good, the job resumes up to 35 s later than it did, and keeps its nodes while it waits. A checkpoint that is set aside
keeps its room on the disks, so on tight ones the job may save less often until it has passed it. A node that holds some of it cannot finish a drain
until then. A slot keeps at most eight checkpoints, the furthest ones. A member's report has one more kind of failure, and each coordinator one more thread.

Checked independently of the code: the three cases that showed it pass on real processes. Attacks on it found
[N32](N32-readers-blamed-for-holders.md), [N33](N33-own-disk-costs-a-checkpoint.md) and [N34](N34-no-room-to-supersede.md).
