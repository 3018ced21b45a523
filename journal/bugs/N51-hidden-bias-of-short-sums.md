# N51. A bias of many short sums passed the check in single precision

Found by a developer, while fixing or checking other bugs.

## How it showed

While attacking the fix of [N50](N50-equal-steps-round-alike.md). Each of some hundreds of steps adds fifteen small terms to 1, and rounds them the same way. The ones then cancel in one entry of a tensor,
which is picked out later. At first the small factors were products of equal leaves, and 5 of 30 estimates were too low.

Checked independently of the code, it was far worse. A chain of 200 to 390 triangular matrices, all different and without a tiny entry, loses 1.3e-10 or more. At the default tolerance, 19 of 20 real ones
were given out with an estimate below their error. So were 2 of 30 products of equal long sums, and a single step of 262,144 rows.

## Cause

Single precision drops such terms whole, and rounds equal sums with random signs, so it has no such bias to show. Its noise averages out over steps and rows, where the bias adds up.
Neither safeguard of N50 applied: too few leaves had tiny entries, and no step cancelled as a whole.

## Fix

Every check is in doubles. Its distance from the answer then contains the answer's own error, whatever the cause, and no rule has to guess which networks are prone to a bias.
The allowance that [N50](N50-equal-steps-round-alike.md) added to estimates from single precision is gone too.

The engine can still run a plan in single precision. A job that was accepted with such a run makes it, and is then checked in doubles.

## Test

`tests/test_hidden_bias.py`, whose five cases all failed before, and the last case of `test_what_many_short_sums_drop_is_covered_if_it_is_amplified`, which was expected to fail. `Verdict.OnlyARunInDoublesLetsAnAnswerPass`
replaces two tests of what single precision may let pass.

`test_digits_that_whole_tensors_lose_too_raise_an_alarm` counted a run in single precision, which its network no longer has. It now asks for one run fewer, and for the flops that only whole tensors take.
Checked independently of the code: its three split runs take 2e5 flops and the whole job 6e10, so its limit of 2e10 does show the fallback.
The test that a check sends half the answer's bytes now asks for just as many.
Checked independently of the code: the tests of the memory bound and the examples pass with checks in doubles, and the fault trials' doubtful job took three to five runs in each of 44 tries, 40 of them on a narrower lattice. Checks of large matrix products were slow: [N341](N341-slow-check-of-dense-products.md).

## Cost

A check has the flops and bytes of the answer's run, where one in single precision took 0.6 of its time. So a checked job takes about a quarter longer, and so does the night. Three products of complex matrices of 1,200 x 1,200 took 1.05 s of processor time with their check, where they took 0.7 s (the better of two runs, on a busy machine). A check's checkpoints are as large as the answer's.
A job in doubt, or one that raises `Inexact`, takes one run fewer.

## What failed

The first fix kept single precision unless the network had what a bias needs: leaves with zeros, tiny or equal entries, repeated leaves, or hyper-indices. It sampled large leaves, and allowed a few small ones.
Checked independently of the code, it gave way to one step of 262,144 rows of which 256 were random: the error was 7.3e-13, and the estimate 3.0e-13. That is the fifth case of the test.

No margin can save single precision. Its noise grows with the root of the number of roundings, and a bias with the number itself, so a safe margin would leave every large network in doubt. (Reasoned.)
