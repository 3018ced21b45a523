# N1481. One futile search ended planning, though the plan was far too dear (open in part)

Found by `bench/run cliffs`. A review of the tests then found that its case had become an expected failure that could not fail.

## How it showed

A lattice with vacancies (seed 170420) has a sweep by hand of 13 s, which fills 13 nodes to the last megabyte. The planner gave a sliced order of 39 s.

## Cause

Few orders fit such a cluster, and each search has a small chance of one. A search was repeated for as long as the loss to memory justified, but only if the last had gained.
Otherwise a tenth of the run's time was the limit. Here the third search passed that limit, and the fourth would have found an order of 2.9 s.

## Fix

After a futile search, planning still goes on while it has cost less than the loss, as [the planner's page](../../docs/planner.md) says. On a busy cluster only the job's share of that time counts. Three futile searches in a row end it, as before.

| the planner's seed | 0 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|
| the first search that finds a good order | 4 | 6 | 6 | 6 | 7 | 4 |
| seconds of the plan, before | 39 | 62 | | | | |
| now | 2.9 | 11 | 27 | 21 | 35 | 3.8 |
| with up to twelve searches, whatever they cost | 2.9 | 2.9 | 3.7 | 3.7 | 2.8 | 3.8 |

## What stays open

Three of those six seeds still get over 1.5 times the sweep. The last row was rejected. Its planning took up to 44 s on busy cores, which is more than it saved in some cases, and every job that truly needs slices would pay that for nothing.

Since [rows run in parts](../decisions/rows-in-parts.md), the seeds 0, 3 to 7, 18, 24 and 30 get 0.27 to 1.19 times the sweep. Seed 12 gets 284 s, which is 21.5 times, exactly as at a5aaf695. Repeated runs of the seeds 6 and 12 gave the same plans.

## Test

`test_an_order_is_found_for_a_cluster_that_the_sweep_fills_to_the_last_megabyte` now has to pass. `test_that_order_is_also_found_when_the_first_six_searches_are_unlucky` passes thanks to parts. `test_that_order_is_found_with_the_unluckiest_seed_that_we_know` is a strict expected failure.

## Cost

A job that memory slows by seconds may get up to two more searches after each that gains.
