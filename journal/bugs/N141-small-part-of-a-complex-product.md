# N141. A check dropped the small term of a complex product, just as the answer did

Found by a developer, while fixing or checking other bugs.

## How it showed

By reading the kernels for other instances of [W12](W12-absorbed-terms.md). The real part of (a + bi)(c + di) is itself a sum. If a factor has a tiny part, such as the 6e-17 that stands for cos(π/2) in a gate,
one term is below the last place of the other. Over 200 checks with different numbers and dither, such products were off by 0.35 of a last place on average, all the same way. So the distance from the answer lacked that error.
No whole job was made to give too low an estimate this way.

## Cause

- A step without a sum, such as a diagonal gate, never took the compensating kernel.
- A matrix product added its real products plainly, and dithered only what was left.
- With three multiplications, a matrix product forms c - d and c + d, which drop a tiny d before any compensation.

## Fix

To a check, one complex product counts as a sum of two terms. The last addition of a matrix product is compensated before it is dithered. And a check takes four multiplications where a part is below 2^-42 of the other.

## Test

`Dither.ACheckDropsNoSmallPartOfAComplexProduct`, on every instruction set. It failed before in tiles and in matrix products.

## Cost

Answers keep their bits. A check takes the slow kernel for more steps. A Trotter circuit of 22 qubits and 60 layers took 3.1 s of processor time with its check, where it took 2.8 s before this fix and that of
[N52](N52-alarms-near-underflow.md); unchecked it takes 0.8 s (the better of two runs, on a busy machine).
