# N1820. A checkpoint was repaired, but the log never said so

Found by the script of [D10](D10-good-checkpoint-deleted-for-a-lost-one.md), which in three runs of eight waited in vain for "protected again" after a wipe.

**Cause.** A holder may rebuild a lost shard onto the wiped node itself, once that is back. The repairer's next survey then finds the capture whole, and drops the rebuild before it has read the outcome. Only a commit marked the checkpoint as mended. Listings of the disks in three failing runs showed all shards in place within 10 s, so nothing was at risk.

The first guess was that the rebuild had gone to the node with the slow link. The log had no rebuilder that was given up.

**Fix.** Handing out a capture that lacks a shard marks the checkpoint too.

**Test.** `CareOfLargeCheckpoints.ARebuildOntoTheWipedHolderItselfIsReported`.

**Cost.** The line also appears if a holder comes back with its shard before the rebuild ends.

**Not settled.** The only run of that case with this fix still waited in vain for a repair, and its logs were not kept. The wiped node may have held only a stray shard.
