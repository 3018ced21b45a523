# N1301. With `--out`, the field `number` lost its exponent

Found by an independent test of the command line. `number * 2**exp2` was off by a power of two.

## Cause

`--out` reports `exp2` as 0, and shifted `mantissa` to match, but not `number`.

## Fix

`number` is taken from the listed mantissa.

## Test

`test_the_field_number_goes_with_the_exponent_beside_it`.

## Cost

None.
