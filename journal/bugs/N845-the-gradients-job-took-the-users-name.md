# N845. The job of a gradient took the user's name and key

Found by a tester.

## How it showed

Under `jax.grad`, with open indices and `name=`, `client.job(name)` gave 1716 for a matrix. With an `idempotency_key` the backward pass was refused.

## Cause

The backward pass is a job of its own, and got all the user's options.

## Fix

It gets no name and no key.

## Test

`test_the_gradients_job_takes_neither_the_name_nor_the_key_of_the_values`

## Cost

None.
