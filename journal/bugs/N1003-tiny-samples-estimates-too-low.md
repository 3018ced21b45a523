# N1003. The estimates of tiny real samples were too low in up to 4% of them

Found independently of the code, by giving `contract_many` 200,000 ordinary sums at a time, and comparing each with long doubles. The promise is one in 1,000. The errors concerned were far below the tolerance.

## Cause

A sample's check in lanes has no random factor, so its result lies on the same grid of doubles as the answer. If one or two digits cancel, its noise is some tens of last places, and it often gives the answer's very bits.
The distance was then zero, and the estimate fell back to a count of roundings, which sees no cancellation. Earlier trials aimed at larger losses, and had met this once in 13,688.

## Fix

The check's own last rounding is added to each distance. That costs nothing, and adds 1.1e-13 to an estimate after one check.

| real network | result over its terms | estimates too low, of 200,000 | now | errors above 1e-10 that passed |
|---|---|---|---|---|
| a sum of 2 | 0.01 | 7,374 | 0 | 0 |
| a sum of 16 | 0.1 | 4,740 | 1 | 0 |
| a chain of two matrices | 0.03 | 2,503 | 0 | 0 |
| a sum of 2 | 3e-6 | 139 | 115 | 3 |
| a sum of 16 | 1e-5 | 86 | 83 | 2 |
| the chain | 1e-5 | 58 | 56 | 4 |

The last three rows lie at the tolerance, where a quarter or more raise `Inexact`. What is left there is the luck that the margin allows. Complex samples had up to 187, and now have none.
The same networks as single jobs had none in 180,000.
