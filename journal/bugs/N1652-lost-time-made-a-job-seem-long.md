# N1652. Time lost to a failure made a job seem ten times longer

Found by checking [the rule against standing still](../../docs/scheduling.md#no-job-stands-still) in 3,000 simulated clusters.
In seeds 601 and 1621 a job lost all its work to a fault, and was then preempted by one of about its own length. In 2684 a job of 0.5 s lost 7 s to a silent node, and no longer preempted long ones.

**Cause.** A job that overruns its prediction is taken to go on at its pace so far. With no work left to show, that made its remaining time nine times all that it had run.

**Fix.** A failure that leaves a job with under a tenth of its work also clears its running time.

**Test.** `Simulation.TimeLostToAFailureDoesNotMakeAJobSeemLong`.

**Cost.** Such a job that really overruns is found to do so only later. One that keeps more of its work still seems slower by the part that it has lost.
