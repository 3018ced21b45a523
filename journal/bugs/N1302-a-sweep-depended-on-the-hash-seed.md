# N1302. A sweep's key was refused from every second process

Found by an independent test of the Python client, with a sweep over two parameters.

## Cause

The `sample_index` was the first of a set of labels, whose order follows Python's hash seed.

## Fix

It is the first in the order of the output.

## Test

`test_a_sweep_over_two_parameters_makes_the_same_job_in_every_process`.

## Cost

None.
