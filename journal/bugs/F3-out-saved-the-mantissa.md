# F3. `--out` saved only the mantissa

`harrow run --out o.npy` saved `[0.4375, 1]` for `[14, 32]`. The exponent was only in the JSON, so the file alone was a wrong number.

`--out` now saves the value, and the JSON then has `exp2` 0 and the same numbers, so that a script which multiplies by `2**exp2` stays right.
If any entry would overflow, or lose a digit to underflow, the file holds records of `mantissa` and `exp2`, on which numpy refuses arithmetic, and a line on standard error says so.
`--out-mantissa` gives the old file; the Python package uses it.

Rejected: long doubles, which end at 1e4932 and are not portable; and saving nothing, which would waste an embedded run.
