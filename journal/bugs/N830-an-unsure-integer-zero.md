# N830. einsum gave the integer 0 for -1

Found by a developer.

## How it showed

With `dtype=int` and a large `atol`, `einsum` gave 0 for (2³⁰ + 1)(2³⁰ − 1) − 2⁶⁰. Any other unsure integer raises `OverflowError`.

## Cause

The guard multiplied the relative error by the rounded value, and let 0 pass.

## Fix

It looks at the absolute error, which a zero has too.

## Test

`test_an_integer_zero_is_given_only_if_it_is_sure`

## Cost

None.
