# N931. Three more ways in which another job's value was offered as a call's answer

Found by a tester.

## How it showed

- A name that was read from an .npz file got no `(part)`, so `client.job(name)` gave the amplitudes in another order.
- `harrow result NAME` gave an earlier call's numbers if the newest call's job was a part. `amplitudes` makes both kinds, depending on its bitstrings.
- Ctrl-C in jax's backward pass advised `client.job(id)`, whose value is neither the contraction nor the gradient.

## Cause

[N837](N837-an-interrupted-call-picked-up-as-a-job.md) took only a `str` for a name, though `submit` takes an array without axes too. Only the Python client looked for parts. The gradient's job was awaited like any other.

## Fix

The name is made plain first. Every command that takes a name refuses it if its newest job is a part, and gives that job's id; so `harrow delete NAME` cannot hit an older job either.
Ctrl-C in the backward pass says only that the job goes on, and where to find it.

## Test

`test_the_longest_keys_no_tolerance_and_a_name_from_a_file_are_taken`, `test_an_older_job_does_not_stand_in_for_a_call_whose_job_is_a_part` and `test_an_interrupted_gradient_advises_no_jobs_value`

## Cost

A command that is given a name takes two listings.
