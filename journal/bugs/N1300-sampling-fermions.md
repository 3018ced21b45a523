# N1300. `sample` of fermions cost 2^sites

Found by an independent test of the Python client. A 12 × 3 PEPS was predicted to take six days, and one of 8 × 8 was refused.

## Cause

It traced the norm of the state vector, whose signs join nearly every pair of open legs.

## Fix

It puts projectors into the norm, as `expectations` puts identities, so no leg is open while the signs are found.

## Test

`test_fermions_are_sampled_at_the_cost_of_their_norm`.

## Cost

The last sites of a fermionic state are drawn from a norm too, and not from amplitudes.
