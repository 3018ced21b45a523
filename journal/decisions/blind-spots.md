# Trials against integers

`bench.accuracy` has nine families for errors that a second run could share. They were written from the descriptions of W2, W4, W11 and W12, without sight of the fixes.
They are real and complex, take tolerances from 1e-5 to 1e-12, and are judged in Python's integers. Half of the trials of underflow are within 150 bits of where doubles end.

| families | trials | `bounded` | errors above the tolerance that were missed | estimates too low | alarms among errors below 1e-12 |
|---|---|---|---|---|---|
| underflow (W2, W11), five families | 1,680 | 179 | 0 of 357 | 0 | 0 of 1,291 |
| remainders of small sums (W4), three | 1,008 | 0 | 0 of 262 | 0 | 14 of 524 (2.7%) |
| absorbed terms (W12) | 336 | 60 | 0 of 1 | 0 | 2 of 330 (0.6%) |
| the older families | 3,696 | 80 | 0 of 704 | 0 | 11 of 2,112 (0.5%) |
| all | 6,720 | 319 | 0 of 1,324 | 0 | 27 of 4,257 (0.6%) |

The seed was 0. The older families are from a whole `python -m bench.accuracy`, and the new ones from `--families blind --trials 336`. Both exited with 0, and both ran after the fixes of
[N51](../bugs/N51-hidden-bias-of-short-sums.md), [N52](../bugs/N52-alarms-near-underflow.md), [N140](../bugs/N140-sums-within-a-tensor-round-alike.md) and [N141](../bugs/N141-small-part-of-a-complex-product.md).
Before those, 145 of 3,605 sound results raised an alarm (4.0%), 123 of them in the families of underflow. The older families take 3.04 runs on average, where they took 3.35.
A whole run at `2165744` also exited with 0: of its 4,092 trials, none of 790 was missed, and 12 of 2,382 raised a false alarm.

**The limit of 1% for false alarms is met over all, but not in the three families of remainders taken alone.** Their sums do cancel, and an answer that happens to be better than its checks cannot be told from one that is not.
Of the 16 alarms in the new families, 12 were at a tolerance of 1e-12.

Other networks were given gauges of powers of two, which span up to 1,900 bits and leave the exact value as it is, or ill-conditioned gauges. Half of the lattices were sliced, and a fifth of all had an `atol`.
No result passed with too low an estimate, and no error below 1e-12 raised an alarm:

| | jobs | of them off by more than `tolerance` |
|---|---|---|
| lattices | 529 | 86 |
| lattices with environments | 797 | 158 |
| complex norms of 6 x 7 sites | 177 | 40 |
| lattices on gangs, 28 of them with environments | 87 | 14 |
| products of matrices on gangs | 42 | 11 |

Three such products lost a node during their check, after a checkpoint. The two that were right passed, and the one that had underflowed raised its alarm.

Before those fixes, five of the smaller families were also run in two other ways, with no estimate too low among the results that passed:

- 400 jobs, nearly all with environments. 1,348 values and environments passed, and each was compared with its own exact value.
- 600 jobs on kernels without fused multiply-adds, by an engine that was linked to choose those.

None of the families found N51's worse cases, N140 or N141. Those were made after reading the checks.

## The remedies, with their figures

**Underflow.** A check keeps each tensor 2^200 times as large as the answer does, and so holds numbers that are that much farther below the largest. What is smaller still would be lost in both.
So wherever a step of a check underflows, random noise is added to all that the step wrote: about 2^-1160 of the tensor's largest entry, where an underflow takes 2^-1274 from the check and 2^-1074 from the answer.
The rest of the contraction is linear in that tensor, so it enlarges the noise just as it would have enlarged what was
lost, and independent noises do not cancel. Either the check kept a number that the answer lost, and the distance shows the loss, or it shows noise that is far larger than the loss. No assumption
is made on how a loss grows. The noise is far below any number that the answer can hold, so it raises an alarm only if the network enlarges a part that the answer has lost whole, by more than about 2^1120.
A network without negative numbers then gets the proof above in its place.

**Sums that cancel.** The difference of two nearly equal numbers is a whole number of their last places, and that is zero in about one run of five. So a check moves each such sum by a random
fraction of the last place of its *terms*. A fused multiply-add needs no such help, since it keeps the low digits of the product.

**Small terms of long sums.** A plain sum drops a term below its last place, always in the same direction. So no long sum is plain:

- Inner products and small steps are summed with compensation.
- Slices, and the parts of a long matrix product, are added with each rounding up or down at random, which has no bias. The same job still gives the same bits.
- The fast kernels look at their factors. Where more than 14 terms of a sum could be below 2^-24 of the largest, they compensate after every 16 terms.
  Generated kernels instead make every sum from at most 16 stretches of at most 16 terms, each summed from zero.

What is left is at most 15 additions in a row. A check compensates those too, and the two terms of a complex product, and so sees what the answer dropped. In a complex network the first check does so for only a random
sample of the short sums, with a correction that is right on average. `verify=True` treats them all.

**Sums outside the contraction.** Those within one tensor are exact until they are rounded to a double, which a check does at random. Those that [turn a real form's environments back](../../docs/real-norms.md#environments) carry a running bound on their rounding, which is
added to the estimate.

## Underflow in a bounded job

That argument needs every rounding to be relative, and an underflow is not. The processor flags each one, also in loading a tensor, and the note travels with the numbers
to the result. Only a factor that is exactly zero clears it. If it arrives, the count is set aside, and the network is contracted twice more, rounding upward and downward.
