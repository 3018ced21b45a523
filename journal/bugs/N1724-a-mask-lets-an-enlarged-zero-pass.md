# N1724. A mask lets an enlarged zero of a batch pass (open)

Found by an independent test of [N1628](N1628-a-zero-excused-an-inexact-problem.md)'s fix. `(z * [0, 1e16]).value` gave -0.278 for -0.333, where `z * [1, 1e16]` raises `Inexact`. Its `error_estimate` was right.

**Cause.** `has_large_zeros` compares a batch's zeros with its other problems, and passes if those are all 0. Sums of results do not ask it.

**Attempts.** None yet.

**Test.** `test_an_enlarged_zero_is_withheld_though_the_other_weights_are_0` is expected to fail.
