# 9-M1. A gang that sent 48 bits overwrote its own checkpoint

Found by an independent test of checkpoints. It is very likely [Z101](Z101-a-fresh-checkpoint-failed-its-checksum.md), which the soak saw once.

## How it showed

A lattice ran on several hosts with default options, and so sent 48 bits. It saved within a phase, and showed that checkpoint. After one kill or a plain drain, every gang broke with "the capture of rank 1 fails a checksum", and the job went on from step 0.
On 96 machines two saves failed with "the disk has damaged", on sound disks. No answer was wrong: the records' checksums are taken before the gang goes on.

## Cause

A phase that runs in stages holds its output until the last stage. A capture pins those pieces, and other threads send them. The last stage then packed them to 48 bits where they lay.
If the sender read a piece after that, its shards were sound, and held bytes that did not match the record's checksum. Nothing read the checkpoint before it replaced its predecessor.
If a spill was under way, the file and its block checksums disagreed instead, which looked like a bad disk.

The rule that a pinned piece must not change was only a comment. Multiplies and the Krylov basis each remembered to wait. The 48-bit exchange came later, and took a `const Allocation&`, through which anything could be written.
The executor's tests did read captures late, but their spills were over before the next stage began.

## Fix

[The decision](../decisions/captures-cannot-be-written.md) has the options.

1. An `Allocation` gives only constant bytes, except through `writable()`, which waits for the pin. The explicit waits are gone.
2. A pinned piece is checked against its checksum when its pin is released, after the last read. If it has changed, the save fails, the status says so, and the checkpoint before it stays.
3. Until the cluster's format is 10, members put off a save within a phase that sends 48 bits, since a member of format 9 could still damage it. A rolling upgrade asks for many such saves.

A damaged checkpoint that format 9 has stored or backed up cannot be mended. Its pieces have lost bits, and the inputs of those blocks were used up. It is found as before, when it is read. After two tries the job goes on from an earlier checkpoint, or from its start, and its answer is right.
A running job replaces it at its next save.

The first version of this entry said that any later backup was therefore sound. An independent test of the fix showed otherwise. A job was restored from such a backup, began again, and saved. A backup to the same folder then kept the damaged checkpoint, since that was further and its files were sound, and the next cluster began again too.
A job now remembers which checkpoints its gangs found unreadable, by their task and position, since a restore changes their ids. A backup drops its copies of those. One that the cluster has merely lost is still kept.
Checking the records within the backup was the other option. It needs the job's plan and a member's layout on every node that writes the folder, to learn what a gang has already found.

## Tests

| test | without the fix |
|---|---|
| `Stages.AGangThatSends48BitsLeavesACaptureAsItWasWhileItsReaderIsHeldUp` | "the capture of rank 0 fails a checksum before byte 45072" |
| `Pool.LetsNobodyWriteWhatIsPinned` | The bytes change under the reader. |
| `CaptureImageTest.ASectionIsNotSavedIfAPieceHasChangedBehindThePoolsBack` | Both sections are saved. |
| `Carrying.ACheckpointThatGangsCouldNotReadDisplacesNoSoundOne` | The folder keeps the damaged one. |
| `MemberSupervisor.BesideFormat9OnlyASaveWithinAPhaseThatSends48BitsIsPutOff` | |

Every test of the executor that takes checkpoints now holds their spills up, and so fails if any operation writes to a pinned piece. That covers the stages of phases, multiplies and backward phases, and sectors, parts, guards and environments. It found no second case.

## Cost

One more pass of XXH3 over a capture, on the threads that send or spill it: about 0.1 s of one core for each GiB. The last stage of a phase that sends 48 bits waits for a spill of its held pieces, as a multiply always has for its result.
During an upgrade from format 9, a failure can cost such a job a whole phase.
