# B5. Sites that were numbered took a job for each bond

Found by an independent test of the heavy-hex lattice: 64 jobs, where names took 4.

## Cause

Numbers were taken for places on a chain, and only parallel bonds share a job.

## Fix

They count as places only if the bonds have no more distinct steps than a site has neighbours, as on a lattice that is numbered row by row. That takes about a job for each column. Otherwise the sites are numbered anew, along a sweep of their graph.

Our first fix kept the given numbers for the gradient's thread. An independent test showed that this made a shuffled strip cost 2e23 flops. The second renumbered every lattice, which made the gradient of 7 × 7 sites in rows 16 times dearer.

## Test

`test_sites_that_are_merely_numbered_take_few_jobs`.

## Cost

None.
