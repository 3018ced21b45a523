# N1221. A sample could ask for a run that had been skipped for it

Found by reading the code, and not seen on a cluster.

## Cause

A further run of spread samples leaves empty sums for those that are settled. If an earlier sum of such a sample is lost, and comes out otherwise on another processor, the sample may be in doubt after all.
Adding up then took the empty sum for a damaged file, on every node.

## Fix

Adding up reports those sums as out of reach. The coordinator sets them aside and has them computed, as it does for any sum that cannot be read. They are not skipped again, since the sample is now in doubt.

## Test and cost

`ARunThatWasSkippedIsAskedForAgainIfItsSampleIsInDoubt` covers the adding up. No test takes the whole way through a cluster. The job first waits for the sums' holders, as usual, though here in vain.
