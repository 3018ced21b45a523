# N1600. Beside one full disk, a rack got three shards, and its loss cost the checkpoint

Found by an independent test of the core. Racks had three, two and two nodes, and one disk of a small rack was full. When the large rack was lost, the job went from step 598 back to 0.

**Cause.** The width of the code counted the full node as a place. When it refused its shard, that went to the least crowded node left, with no limit. Repair ended in the same code, so it moved the shards in vain.

**Fix.** The holders are checked against the limit after they have their shards, whatever made a node stand in: a full disk, silence or a quarantine. If a rack or a host has over two, a narrower code goes to those that fit. If that fails too, the crowded shards are better than none.
A hard limit while sending was rejected on paper: a silent node could then have no rival, and would hold up each save.

**Test.** `Captures.ANodeWithAFullDiskNarrowsTheCodeRatherThanCrowdAnotherHost`.

**Cost.** Such a capture is sent twice, for as long as the disk is full and no other node keeps the limit.
