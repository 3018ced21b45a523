# N1623. A sweep raised `Inexact` if all its problems underflowed on the way

Found by 7,149 random sweeps against long doubles, of which 42 showed it. None gave a wrong number.
If one problem is far the largest on some tensors, and another on the rest, each is lost beside the other. Plain doubles get that right.

## Cause

`contract` makes a second job, with an exponent for each problem, when the first lists some as lost. If all are lost, the first job is inexact as a whole, and raised before that test.

## Fix

An underflow of the whole gets the second job too. If that saves no problem, the first alarm is raised.

## Test

`test_problems_that_each_underflow_on_the_way_get_their_own_exponents`.

## Cost

A sweep that is truly beyond doubles takes one more job before it raises.
