# A shorter run of the tests

`.ci/run` took 34 minutes on 32 cores at a5aaf695. No test was to be eased or dropped.

## Where the time went

Measured on a Xeon of 32 cores that other work kept at a load of 40 to 95. Every test passed there.

| part | sum of the tests' times | how it ran |
|---|---|---|
| ctest | 1,280 s, of which 845 s used a processor | by itself, before pytest; its longest program takes 230 s |
| pytest | 5,500 s; the longest files take 377, 242, 211 and 208 s | five workers, which began with the files that have the most tests |

Both suites mostly wait for leases, elections and timeouts. The longest files have few tests, so they began last.

## The options

| option | gain, estimated from those sums | |
|---|---|---|
| Eight workers for five | 410 s | Taken. More would make the fault trials, which size themselves by the cores, meet each other. |
| ctest beside pytest | 230 s or more | Taken. Its output is printed when it ends, so that the two do not interleave. |
| The longest files first | up to 300 s | Taken, as a list in `tests/conftest.py`. A stale list costs only time. |
| Shorter leases and timeouts in tests | large | Not tried: the tests would no longer meet the timing that users do. |

The sanitizers' runs keep five workers, since their tests need more of the processor.

## The outcome

On that Xeon with nothing else to do, `.ci/run` took 17 minutes in a fresh clone with a warm compiler cache, of which pytest took 13, with 440 more tests than before. The three changes were not timed apart.

One test failed in that run: `test_a_job_whose_small_entries_matter_begins_again_in_whole_doubles` compared the bytes of two jobs. A run sends 29.9 MB on a gang of four, and 19.9 MB on a gang of two.
The job in whole doubles sent 49.8 MB in its three runs in 12 of 12 repetitions, and 79.8 MB in the failure. So its third run usually gets one node, and that time got four. The test now compares flops and runs, which no gang changes.
