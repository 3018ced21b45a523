# N51. A bias of many short sums can still pass the check in single precision (open)

## How it showed

While attacking the fix of [N50](bug-N50-equal-steps-round-alike.md). Each of some hundreds of equal steps adds fifteen terms of 1e-10 to 1, and rounds them the same way. The small factors are products of ordinary leaves. The ones then
cancel in one entry of a tensor, which is picked out later. The estimate is then sometimes below the error.

## Cause

Single precision drops those terms whole, so it has no such bias to show. Neither safeguard of N50 applies: no leaf is lopsided, and no step cancels as a whole.

## Fix

None by default. `verify=True` sees it, since a check in doubles compensates such sums.

## Test

`test_what_many_short_sums_drop_is_covered_if_it_is_amplified`, whose last case is expected to fail.

## Attempts

The two safeguards of N50 each closed a part of it. The rest was only reasoned about. Compensating the answer's short sums too would make any network with a wide range of entries several times slower, and the last
rounding of each step would still be biased. Only a check in doubles for every job would close it.
