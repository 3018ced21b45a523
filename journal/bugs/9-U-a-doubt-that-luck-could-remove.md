# 9-U. The test of a doubt rested on luck

Found by a run of `make test` on a Zen 5 with AVX-512. `test_a_doubt_is_settled_by_further_runs_whose_steps_are_counted[real]` failed 3 times of 3: the answer was right, but took two runs where the test expects more.

## Cause

The test's network is 4e-12 off in doubles. Its first check leaves a doubt unless it lies within 1e-13 of the answer. For one real number that happens by luck.
The check's draws come from a hash of the entries, and the roundings from the kernels and the layout. So one machine always has the same luck, and another has other luck.
The entries themselves come from LAPACK: six settings of `OPENBLAS_CORETYPE` gave four different inputs.

The product was suspected first, since [Z34](Z34-two-columns-round-alike-in-a-check.md) gave checks that were too near. So the network was contracted 1,500 times, with one tensor moved by a last place each time:

| runs | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|
| jobs | 16 | 50 | 436 | 900 | 98 |

The 16 estimates after two runs are spread evenly from 1.4e-12 to 8.5e-11, with no excess at zero. That is what continuous noise gives. Two of the 1,500 estimates were below the error, where the manual allows about 1.5, and no error was near the tolerance.

The failing machine's own draw was not reproduced. On four cores of the same type of processor the test passed, with those six settings and with 1 to 3 threads a node. So the cause is inferred from the rate of 1 in 100.

## Fix

The test is wrong, and the product is not. The result now has eight copies of the value, as one problem. Each copy has noise of its own, so all are lucky about once in 10^16 times.
The network, the gang and all assertions are as before, and each copy must be right. It costs nothing.
