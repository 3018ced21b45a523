# N51. A bias of many short sums passed the check in single precision

## How it showed

While attacking the fix of [N50](bug-N50-equal-steps-round-alike.md). Each of some hundreds of steps adds fifteen small terms to 1, and rounds them the same way. The ones then cancel in one entry of a tensor,
which is picked out later. At first the small factors were products of equal leaves, and 5 of 30 estimates were too low.

Checked independently of the code, it was far worse. A chain of 200 to 390 triangular matrices, all different and without a tiny entry, loses 1.3e-10 or more. At the default tolerance, 19 of 20 real ones
were given out with an estimate below their error. So were 2 of 30 products of equal long sums, and a single step of 262,144 rows.

## Cause

Single precision drops such terms whole, and rounds equal sums with random signs, so it has no such bias to show. Its noise averages out over steps and rows, where the bias adds up.
Neither safeguard of N50 applied: too few leaves had tiny entries, and no step cancelled as a whole.

## Fix

A check in doubles contains the answer's own error, whatever its cause. It now comes first for every network that has what a bias needs. `may_round_alike` counts the leaves that have zeros, tiny
entries or entries of equal size (a large one counts once for every 16 entries); the third and later leaves whose sizes are the same; and the fourth and later tensors on one index.
Four are needed, and one more for every 256 leaves.

It is a choice and no proof. A large leaf is only sampled. And by a rough count, the few small leaves that it allows could still make one estimate in a hundred too low, if each dropped all that it can.
No such network has been made.

## Test

`tests/test_hidden_bias.py`, whose four cases all failed before, and the last case of `test_what_many_short_sums_drop_is_covered_if_it_is_amplified`, which was expected to fail.

`test_digits_that_whole_tensors_lose_too_raise_an_alarm` counted a run in single precision, which its network no longer has. It now asks for one run fewer, and for the flops that only whole tensors take.

## Cost

Plain circuits, uniform lattices and tensors with a symmetry are checked in doubles. That check has the flops and bytes of the answer's run, where one in single precision took 0.6 of its time. So such a job
takes at least a quarter longer; a Trotter quench of 18 spins took 0.39 s of processor time, where it took 0.22 (one run each, on a busy machine). The standard workloads have no such structure: counted by the same rule, the six small single jobs that were tried and 14 of the small night's stay in single precision.

## What was not taken

A margin wide enough for the worst bias would leave every sound network of 4,000 tensors in doubt after its run in single precision. Doubles for every job would cost the night a quarter. (Both reasoned.)
