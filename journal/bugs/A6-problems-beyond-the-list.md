# A6. An inexact problem beyond the first 2,048 passed

Found by an independent test of sweeps. Of 3,000 sums, the last was off by 1e-6 and claimed 2e-12. The same test found three losses of exponents, which are [N1002](N1002-problems-lost-after-the-job.md), [N1050](N1050-arithmetic-on-problems-far-apart.md) and [N1090](N1090-one-rule-for-arithmetic-on-problems.md).

## Cause

The engine lists 2,048 inexact problems and counts the rest. If as many looked like zeros, the client took those for the rest. One exact zero that had passed made up the count for one real failure.

## Fix

The engine also reports `largest_unlisted`, which no further inexact problem exceeds. The client doubts every later one up to that size, and clears only the larger. For a result of format 7 the node derives such a size from the worst error and the tolerance.

A verdict for each problem would be exact, but has no room in the ledger, and would change the result's file.

## Test

`test_no_inexact_problem_passes_however_many_there_are`.

## Cost

One added field. Beyond the list, a sound problem that is no larger than an inexact one raises too.
