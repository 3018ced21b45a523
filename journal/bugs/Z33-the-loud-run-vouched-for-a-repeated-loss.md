# Z33. The loud run vouched for a check that had repeated the answer's loss

**Fixed,** before any release. It came with [the loud run](X5-check-shrinks-a-lost-sector.md).

Six small tensors, in a given order and with default options, were off by 8.9e-10 with estimates from 6e-12, in 36 of 400 seeds. In a5aaf695 none passed.
It was found by the distance of the first check over the true error, in about 850 networks with small terms. One had a ratio of 2e-5.

## Cause

The value cancels twice: over the rows of one tensor, and over the two columns of a matrix. So no change of a single entry moves it, to first order, while roundings do.

- A check changes each entry by a last place or two, so about one check in five changes the two columns alike. They then round alike, and cancel to the answer's own zero. That was known, and is why six checks must agree before they overrule the running estimate.
- The loud run's distance is divided by its loudness of 2^12 to 2^19. But only its leaves are loud. Its distance here was all roundings, so the quotient was thousands of times too small.

One such check and the loud run together overruled the running estimate, which had seen the cancellation.

## Fix

The loud run can only raise an estimate. Overruling the running estimate takes six checks again. Now 0 of 400 pass. Where the running estimate misses the cancellation, [the network still passes](Z34-two-columns-round-alike-in-a-check.md).

The price falls on jobs whose running estimate misses the tolerance while their checks agree, as with a diagonal gauge that is multiplied into the tensors. They take 8 runs, where they took 3, and 7 in a5aaf695. A job of two runs is unchanged.

| jobs | further runs in all |
|---|---|
| 700 symmetric lattices, a quarter of them with a gauge of up to 2^40 on each bond | 76 |
| 340 norms and density matrices of simple-update states, in five forms of their weights | 0 |
| 45 norms of such states, a third of them with environments | 5, all in one job with environments and its weights apart |
| 3,000 small networks with steep weights | none to speak of: -1 |

## Other ways, only reasoned about

| way | why not |
|---|---|
| Overrule only if the check's distance is about the loud run's scaled one | Noise of another part of the value supplies that distance. |
| Count the loud run's distance unscaled | A sound result then seems 4e-12 to 5e-9 off. |
| Two loud runs with opposite changes of the leaves, whose mean is a check | It should be sound, since loud changes never coincide and their first order cancels. It would take 4 runs. Not built. |
| Two further checks that are 16 times louder, and count unscaled | Likewise 4 runs, but with margins of their own. Not built. |

Tests: `test_a_loud_run_does_not_vouch_for_a_check_that_repeated_the_answer`, and `Verdict.OneLuckyRunDoesNotOverruleTheRunningEstimateButSeveralDo`, which had asserted the shortcut.
