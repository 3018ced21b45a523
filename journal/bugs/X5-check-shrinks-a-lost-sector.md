# X5. The check shrank away what the answer had lost

Found independently of the code. A contrived chain was off by 1e-4 with an estimate of 1e-14, in 20 of 20 seeds, also in complex numbers and with `verify=True`.

## Cause

The answer absorbs a small sector once. That sector then cancels by 2^-51, 300 times. Each time a check multiplies it by 1 + noise, where the noise is about 1. Such a product has the right mean, and tends to zero.
The running estimate saw the cancellation, but six checks that agreed overruled it. With the cancellation and the enlargement in separate steps, the first check passed.

## What cannot work

Continue a check exactly from each of its steps. Those values are a martingale, whose steps are in proportion to the check's own numbers. With a relative noise of s in each of n rounds, its logarithm drifts by -n s^2 / 2.
So every unbiased check with noise of finite variance has this hole, at its own level of noise. These were reasoned about, and not built:

| option | why not |
|---|---|
| Noise with a random phase | By Jensen's formula the logarithm no longer drifts. But it still wanders, by 9 in 300 rounds, so the sector vanishes about one time in five. Real networks would also pay for complex arithmetic. |
| Enlarge each sum that cancels to its last bits | The cancellation can be spread over several steps. And forbidden entries of ordinary states are such sums, so zeros with an `atol` would get new alarms. |
| Take such a sum for a doubt | Half of the sums of a ground state are of that kind. Every real job would take a third run. |
| A check in wide arithmetic | It costs six runs, and has the same hole at 2^-100. |
| Compare projections of both runs on the way | That misses a sector that is small between the rounds. With a floor of noise relative to the whole tensor it would be complete, but only as a signal: ordinary gauges and zero slices set it off, so something must still settle it. |

## Fix

**The loud run** perturbs the leaves by 2^12 to 2^19 last places. The level is drawn from the job's seed. A sector whose noise was about 1 then grows by that factor in each round.
A sound result moves in proportion, so a quarter of the distance over the loudness is a floor for the estimate, which luck never lifts above the other checks' margin. It needs no careful sums, and costs what the answer does.
At first it also overruled the running estimate, in place of five further checks, which [was wrong](Z33-the-loud-run-vouched-for-a-repeated-loss.md). In lanes the same factor multiplies the noise of each sum.

It is too dear for every large job, so a signal asks for it (`src/tensor/amplification.h`): the bits by which steps enlarge white noise more than the tensor. Each step has those two gains already.
Jobs of 1,000 tensors or more have it in any case, under 10^9 flops or with `verify=True`. From 100 tensors, that gave too many ordinary jobs a third run. A job with narrow exchanges has none, and falls back if the signal is set. Plans for a cluster with nodes of format 8 have neither.

| the signal | what happened |
|---|---|
| By the operand's largest entry, less 1 bit a step | A simple-update state with D = 4 reached 170 bits. Dropped, but for lanes, which have nothing else. |
| By its root mean square, less half a bit a step, forgetting only 1/32 of a bit a step | Fourteen lattices and circuits stayed below 4. But the weak blocks of a ground state with D = 5 gain 10 bits in each phase, and that job took three runs. |
| Two counts: a gentle one that falls as it rises, less 1/4 bit a step, and a steep one for steps of over 8 bits, which forgets slowly | That state still reached 107. The guess that taking the most of many blocks made it climb was wrong: their mean did so too. Its steps really gain 0.7 bits on average. |
| The same, less 1.5 bits a step, with a limit of 64 | Chosen. At 1.25 bits, three states with D = 3 and 5 stayed below 14, and their steep counts below 13. |

A wrong guess: that a sound result is always linear in the loudness. In the family "picked out of three gates" three factors that are all noise meet under a weight of 1e32, and 8 of 9 sound trials raised.
So beside six checks, the distance is divided by the cube of the loudness. Three rounds cannot shrink a sector in six checks, and four or more still raise.

## What is left

A large job whose sector grows back so gently that neither count rises, or whose gentle steps alternate with steps that shrink white noise. A strict expected failure shows it, and `verify=True` catches it.
Growth through diagonal matrices [is now seen](../decisions/bond-weights.md), however gentle, down to a bit a step. The rest [has no cure](../decisions/limit-of-a-second-run.md) at the cost of a second run.
Rounds that are tuned to the loud run's level shrink its sector too. That takes about 30 of them for each ordinary round, and works for only a part of the eight levels.

## Tests

`tests/test_shrunk_sectors.py` has 18 to 3,000 rounds of 49 to 51.5 bits, real and complex, in large jobs, on a gang, in samples and in one problem of a batch. The accuracy trials have the family "lost at the last bits".
