# N522. A product of results that underflowed kept an estimate of zero

Found by a tester.

## How it showed

`[1, 1.1e-200, 0] * [0, 1.1e-200, 1]`, with exact operands, was all zeros with an estimate of 0.

## Cause

The rounding was counted relative to the product, and underflowed with it. So could the products of errors.

## Fix

Four of the least doubles are added to the error wherever both factors may be other than zero.

## Test

`test_a_product_that_underflows_is_within_its_estimate`.

## Cost

One more pass over the entries in a product.
