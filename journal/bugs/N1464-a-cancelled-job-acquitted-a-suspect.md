# N1464. A cancelled job acquitted a suspect

[B7](B7-a-sound-node-quarantined-again.md)'s fix left this: a user who cancelled a job because it stood still on a bad node ended that node's quarantine.

**Cause.** The allocator saw only that the job had left the queue.

**Fix.** It reads how the job ended, if that had a suspect.

**Test.** `NodesHealth.ATrialAcquitsANodeIfItSavesWorkOrEndsWellButNotIfItIsCancelled`.

**Cost.** One read of the ledger for each such node.

## A lead that did not show

Quarantine was said to flap while the ledger's replies are lost. In 16 simulated clusters with a half-dead node, where three in ten outcomes were unknown for four minutes, it was never lifted.
By the code it is lifted while a job that is not on trial is at work on the node, and comes back if that job fails.
