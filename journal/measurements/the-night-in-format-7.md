# The night in format 7

All runs had 512 nodes on 32 virtual cores that ran nothing else, default settings and three kills. Every answer was right.

## Against e27441a8

`bench/run night --seed S` in alternation, on one Zen 3 with AVX2. The new commit is ca05b138.

| seed | e27441a8, jobs an hour | now | ratio | zgemm limits, GFlop/s | TFlop done |
|---|---|---|---|---|---|
| 93001 | 456 | 496 | 1.09 | 980, 1,049 | 149, 159 |
| 93002 | 438 | 513 | 1.17 | 1,086, 1,130 | 154, 152 |
| 93003 | 461 | 610 | 1.32 | 988, 1,124 | 151, 151 |

The aim was 2. The limit read 4 to 14% higher in each new run, for a reason not examined; as shares of it, the ratios are 1.01, 1.13 and 1.16. The last new run had two recoveries, and the others three.

## On the way

Single runs with seed 91001, each on another host of the Zen 3 or 4 family, so only the shares compare.

| after | seconds | zgemm limit, GFlop/s | % of all cores |
|---|---|---|---|
| the fixes, before any speed work (d40f3bcc) | 352 | | computing threads 83.5, etcd 6.7, links' threads 2.4, idle 2.3 |
| one copy within a host, and the check's waste (f3a3a1cf) | 307 | 1,009 | passes' products 39, gather and scatter 9.3, the screen for lopsided sums 4.9, large products 6.5, copies in the kernel 3.1, idle 4.4 |
| generated kernels (58277c9a), on a host that was busy | 361 | 907 | generated code 48, scatter 3.2, large products 7.1, the kernel in computing threads 9.6, etcd 7.3, idle 4.4 |

The night still does 150 TFlop for a workload of 100, since a check is a whole run. At a limit of 1,000 GFlop/s those alone take 150 s. So twice the speed of e27441a8 needs fewer flops, and not only better kernels.

`night --small` at f3a3a1cf took 50.7, 56.3 and 47.3 s with seeds 92001 to 92003. With a third of its lattices at D=4, arriving on a full cluster, it took 108 s at 58277c9a.
Each had 40 right answers, no refusal, and no broken gang that a kill does not explain.

## Two failures that are not explained

The whole suite ran once with seven files at a time, beside builds and other tests, at a load of up to 820. Their records were not kept, which was a mistake.

- `test_promises.py::…[bad_links]`: with two damaged links, a gang stood still for 60 s, and a job that had been preempted for it for 168 s. The second is N871. Three runs of that trial on quieter cores, and one of e27441a8, showed nothing.
  At the time all clusters of a host shared one queue for the disk, paused ones too; each now has its own. The rewritten gang channel is the other suspect.
- `test_long_operations.py::…[phase]`: the job's first gang broke before the test's kill, while its computing threads were held. Six further runs showed nothing.

## Two tests that raced a save

In another run, beside a large installation on the same disk, two tests waited in vain for a save. Their jobs last only a second or two, so one slow save would explain both; that is read from the tests, since no log was kept.
`test_racks.py` now holds its job until it has a checkpoint. `test_a_long_product_that_the_disks_cannot_save_says_so` gives the disk time after each tenth of its product, as its sibling does. Their assertions are the same.

That guess was wrong for the second test, which failed again on a quiet machine. Its product takes 0.2 s, and a job now runs while it is archived, before `submit` returns. So the test could begin to hold a job that was nearly over.
A delay of 0.18 or 0.25 s after `submit` made it hang. It now holds the job from its start, and passes with a delay of 0.5 s. The job of `test_racks.py` ended in 1.5 s, before its test saw a checkpoint, in three runs of three.

## The symmetric night

`bench/run night --symmetric --small` at c5398eb1, in alternation with e27441a8 under the new `bench/`, on a Zen 3, with seeds 94001 to 94003: 17.2, 17.3 and 16.9 s, against 67.0, 69.7 and 62.5 s.
That is 3.9, 4.0 and 3.7 times the jobs an hour, for 5.2 TFlop in place of 13. The full night was not timed.
