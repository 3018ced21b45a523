# N1625. `amplitudes` of a long fermionic strip was refused

Found by an independent test of the clients. Nodes of 128 MiB contracted the norm of 150 × 4 sites, and refused two of its amplitudes, which took 143,787 tensors.

## Cause

A state vector has a matrix of signs for most pairs of sites. With the sites fixed, each became a tensor of its own.

## Fix

Those with equal labels are multiplied in the client, which rounds nothing. That strip takes 1,042 tensors.

## Test

`test_their_amplitudes_take_a_few_tensors_for_each_site`. The tests of `amplitudes` against state vectors check the signs.

## Cost

None. The client's time is still quadratic: 5 s for 600 sites and 18 s for 1,200, on a busy machine.
