# Z13. Wide digits were given for a rounded power of ten

**Fixed,** before any release, but for a job that is fetched by its id.

The client turns a quimb network's `exponent` into factors in doubles. With an exponent of -1 and a tolerance of 1e-24, `as_fraction()` was off by 6e-17 with an estimate of 2e-27. With an exponent of 23, `round` was off by 25,165,824.

Such a result now keeps no low parts, and a tolerance that needs them is refused. The job may still run in wide arithmetic, since no cancellation enlarges the rounding of a factor.
Marking the network `doubles_only` would have cost every normalised state that cure.

The nodes do not know that the factor was rounded. So `client.job(id).result()` still has the low parts, as [the manual](../../docs/wide-arithmetic.md#reading-all-the-digits) says.

Test: `test_a_rounded_power_of_ten_gives_no_digits_beyond_a_double`.
