# N1220. Jobs of one structure shared the luck of their checks

Found by an independent test of probes: in one family, 12% of the errors were within ten times the estimate.

## Cause

A check's random numbers depended only on the run and the place in the plan. Jobs that shared most of their tensors thus had nearly the same noise. If that happened to hide the error, it did so in every call.

## Fix

A plan has a seed for its checks, which is a hash of all its leaves. The answer's own dither does not use it, so no value changes.

A seed from the clock would be as sound. But a job could then pass in one call and raise `Inexact` in the next, and could not be reproduced.

## Test

`test_jobs_that_differ_in_one_idle_entry_do_not_share_the_luck_of_their_checks`: in process, as samples, and on a cluster.

## Cost and limits

A measured job's leaves are read once more when it is accepted. A cluster uses seeds once its format is 8.
The samples of one job share a seed. Each has the promised odds, but similar ones are unlucky together.
