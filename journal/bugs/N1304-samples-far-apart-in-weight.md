# N1304. `sample` raised `Inexact` for a long cat state

Found by an independent test of the Python client, on 1,200 spins.

## Cause

All beginnings share a job's exponent. The vector that levels them underflowed once two were 2^1074 apart.

## Fix

Samples whose weights are over 2^600 apart go on in separate jobs. Several levelling vectors would not do, since the planner may multiply them first.

## Test

`test_samples_may_differ_in_probability_by_more_than_doubles_span`, which fails with the fix undone.

## Cost

More jobs, only for such states.
