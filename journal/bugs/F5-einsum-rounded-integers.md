# F5. `einsum` rounded integers and counted booleans

The guards against rounding an integer ran only if `dtype` or `out` asked for one. By default int64 operands gave a float, off by 130 at 2e18, and booleans gave a count.

Integers now give int64, exact or `OverflowError`, and booleans give booleans. `dtype=float` gives the old result. Narrower integers are widened, where numpy wraps around,
since such calls gave the right number before. A sum of integers that cancels to 0 raises no alarm: an absolute error of 0.01 is enough for them.

Not built: exact results between 2^53 and 2^63, by contracting modulo several primes. The engine has no modular arithmetic.
