# Z13. Wide digits were given for a rounded power of ten

**Fixed,** before any release.

The client turns a quimb network's `exponent` into factors in doubles. With an exponent of -1 and a tolerance of 1e-24, `as_fraction()` was off by 6e-17 with an estimate of 2e-27. With an exponent of 23, `round` was off by 25,165,824.

A job that may keep low parts now gets one more tensor, `[1, d]`, whose index is summed. 1 + d is the true power over the rounded factors, from decimals of 60 digits. So the job itself is right, however it is fetched. Other jobs are unchanged.

| option | why not |
|---|---|
| Mark the network `doubles_only` | Every normalised state would lose the cure of a cancellation. |
| Drop the low parts in the client, and refuse a tiny tolerance | It was the first fix. `client.job(id).result()` still had the wrong low parts. |
| A flag in the job | It needs a stored field, and gives fewer digits. |
| Replace the last factor by its high and low parts | The low part of 1e-299 underflows. |

Test: `test_a_power_of_ten_has_all_its_digits_also_in_a_job_fetched_by_its_id`.
