# B1. Samples times slices beyond 2^56 were answered with 500

Found by an independent test of serving, with 65,536 samples of 2^41 slices.

## Cause

Each number had its own limit, but their product was first checked when the stored plan was read back, where a broken rule counts as damage.

## Fix

`choose_ranges_of_sample` refuses such a job, with its figures. At a microsecond for each slice it would take a core 2,000 years.

## Test and cost

`test_more_slices_in_all_samples_than_a_job_can_have_are_refused_with_the_figures`. It costs nothing.
