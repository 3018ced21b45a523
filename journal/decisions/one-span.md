# One span for both factors of a sum

## The problem

[N990](../bugs/N990-small-terms-round-one-way.md) narrowed the span of a check's plain sums from 2^42 to 2^36, and [N992](../bugs/N992-real-probes-odds.md) sent real jobs back to checks in doubles.
Careful sums then took 69 of the night's 5,990 core-seconds, where they had taken 49, and 197 of the plain night's 3,860.

A large product already let either factor use what the other leaves of that span. A pass did so only for a whole chunk, and otherwise allowed each factor 2^18.
Among 6,561 random numbers one is often smaller than that. And one careful column costs as much as 64 plain ones, since the kernel takes eight at once.

## The decision

Tile and panel passes now share one rule (`src/tensor/passes/care.h`): a sum is made again if the spreads of its column and of its lane of rows add up to more than 2^36.
So a term that is added plainly has as many last places as N990 asks. Sampled care, small steps, sectors and the plain answer are as they were.

CPU seconds of careful sums for each second of generated kernels, in the first fifth of two real lattices of the plain night, with AVX2:

| | before | after | gain of the whole |
|---|---|---|---|
| `lattice-08`, both runs | 0.39 | 0.10 | 1.03 by that measure; its check fell from 1.25 times its answer to 1.03 |
| `lattice-15`, the check | at most 2.4, if the answer took none | 0.55 | not compared |

## Not built

In a probed chain of matrices, careful patches take 6% of the time, or 0.5% of a night. A second screen, term by term, would pass nearly all of them, since the two tiny numbers seldom meet.
By counting instructions it would cost 40% of the care that it spares, and it would be one more rule to trust.
