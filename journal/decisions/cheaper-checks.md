# Cheaper checks

*The probe was later [made the default](probing-by-default.md). It and the sampled care have since been [removed](../bugs/A3-probe-misses-sampled-care.md).*

## The problem

The check had taken all that the engine had gained. The aim was checked over unchecked time of 1.3 for `fat` and `compact`, 1.5 for `deep` and `strip`, and 2.1 for anything.
**By default only the waste is gone, and a check still costs one run.** This entry says why, and what a cheaper one would need.

Checked over unchecked time on one thread, for narrowed workloads, each the best of three alternating runs. The machine was shared, and a figure can be off by a tenth.
Each column is over the unchecked run of its own program. The last two have the generated kernels.

| | before | waste removed | with generated kernels | `probe=True` |
|---|---|---|---|---|
| lattice, D=2, 9 × 60 | 1.97, 2.13 | 1.86 | 1.95 | 1.69 |
| lattice, D=3, 6 × 14 | 2.35, 2.15 | 2.15 | 2.24 | ignored |
| plain lattice, 10 × 60, in real numbers | 2.31, 2.02 | 2.17 | 2.06 | 1.95 |
| deep circuit, 20 qubits | 2.50, 2.67, 2.30 | 2.41, 2.04 | 2.03 | ignored |
| the same with plain gates | 6.71, 6.20 | 2.52 | 2.21 | ignored |
| three products of 1536³ | 2.60 | | 1.85 | 1.43 |

## The waste

- **The screen took a quarter of a run.** Looking at each sum for a tiny term was 11 to 13% of both runs of a lattice or a dense circuit. A whole chunk's high words are now looked at first.
  By itself (`verify=True`) that gave 1.94 for the first lattice and 2.09 for the dense circuit.
- **Matrix products took care by chance.** One of 18,000 numbers is often 2^21 below the largest. What matters is the product of both factors' spreads, which may be 2^42. Care is now 0.5% of such a job.
- **Plain circuits took care everywhere,** 57% of their time, since the zeros of their states are noise of 1e-16 in a check. See the next section. Without it they stayed at 6.45.
- **Split circuits took five runs** where their first pair, at 7e-14, just missed the margin of 1,024. With random phases on the leaves and the shifts the noise is circular, and is below 1/m of the error only 0.4/m² of the time.
  A margin of 128 then misses 2 in 100,000. Three runs remain: shifts whose first order vanishes keep the rank, and so cannot carry the residual.

## Sampled care

A check need only be the exact value plus noise without a mean. So the first check of a complex network makes sums of up to 8 terms plainly, redoes one random group of rows in 32 with care, and multiplies that correction by 32.
Over many groups that is right on average. If only a few groups matter, it is likely to miss them all, and then repeats what the answer dropped there.

A group drops at most about ten times its own rounding noise, and n groups √n times that, while all are missed with a chance of e^(-n/32). With circular noise and a margin of 1,024, the estimate is then too low
with a chance of about n (10/1024)² e^(-n/32), which peaks at 1 in 1,000 for n = 32. That counts no noise from any other step or from the leaves, takes every term at exactly half a last place, and ignores that the phases move terms across that limit.
It is a model, and no proof. Later checks have narrower margins, and so take care everywhere. So do real networks, whose noise has one dimension.

- The complex families of `bench.accuracy` were run without a cluster, aimed at larger losses, with sampling on for jobs of any size. **None of 6,163 true errors in 11,026 trials was missed,** and no estimate was too low.
  2,186 of those errors were in widened networks, whose steps are surely sampled. 66 trials were of `bench/accuracy/biases.py`'s first two families, which reach 2^20 entries. With the generated kernels, none of a further 236 was missed.
- False alarms were 1.3% in that hard mix. In the four families that had most, 8 of 150 sound results raised, against 10 of 167 before.
- Checked independently of the code, 400 networks that drop 7 terms a step in 1 to 16 pairs of rows had estimates of at least 98 times their error. The narrower margin of pairs and the joint spread were not tried so.
- The noise of plain circuits is five times as large, with estimates of 2e-11, so a few percent of them should need a third run.

Reasoned and dropped: adding in reverse order (a large term between two tiny ones loses alike both ways); a random direction of rounding (it sees signs, not sizes); dither on the tiny inputs (tiny entries of the operand escape it).

## The probe

`probe=True` computes the answer in a random diagonal gauge, with a check's unbiased sums, so that its roundings are uncorrelated. A run in floats, in another gauge, then has 2^29 times its noise, and gets a margin of 2,048.
The floats' arithmetic takes 0.46 of the doubles'. But the answer pays for the screen, and for audits, since no run in floats sees a slip of 1e-8. It missed none of 553 true errors, which is too few.

**It has a hole, and a narrower one in complex numbers.** A small sector loses 13 digits once, and so is far too large in the probe, which would show. Then it cancels by 2^-24 hundreds of times. Each multiplies it by 1 + z.
In complex numbers log|1 + z| has no negative mean, but it walks at random, and often far enough down. `shrunk by noise` in `bench.accuracy` is that network.
With the audits ignored, 14 of 14 real errors above the tolerance passed. None of 15 complex ones did, but one smaller error got too low an estimate.
With audits none of 210 passed, probably because that chain is one phase, whose shadow is then a second run in doubles. A large network has many phases.

| a way to close it, or to do without a probe (all reasoned) | why not yet |
|---|---|
| Noise of ν times each tensor's norm on every entry. If ν exceeds 2^-24 √size, no rounding can take back what earlier noise has added, in real numbers too. | That is 2^-11. Isometric lattices would just pass, but no circuit and few peaked states. It is the most promising one for lattices. |
| Cauchy noise in each step. In the plane 1/\|z\| is then superharmonic, so a sector shrinks R times with a chance of 1/R at most. | The noise adds up as the steps, and not as their root: estimates of 4e-10. |
| Allow the probe only if the operators' norms multiply to less than 2^60 times the result, which leaves room for two or three such cancellations. | Sound for unitary circuits and `fat`, but gains some 4% of a night. |
| No probe for unitary circuits, and a martingale bound from their norms. | The state's roundings give 2e-12, but the gates' own give 2e-10 at 25 qubits. |
| Keep a random quarter of the tiles in each pass, since a lattice's rows damp the noise. | A sector that lies in few tiles dies out, and no bytes are saved. |

The roofline of a float probe is 1.5, and 1.3 in bfloat16. To come near it, the audit's sums must be made inside the generated kernels.

## Audits

A weighted sum of a run's output must equal a *shadow* of the run, in which each mode is summed as soon as it is finished (`src/tensor/audit.h`). That needs no change to any kernel.
By the cost model the shadows take 17% of `deep`, 20% of `strip-3` and 29% of `strip` on 32 nodes. A phase of a thousand gates, as one node makes it, finishes no mode early, and has no cheap shadow.

That is too dear for every run. But the second run already shows *that* something went wrong. So only further runs are audited, and two of them may replace the answer. A `bounded` job has no second run, and pays: 38% for a positive lattice of width 22.

On five nodes, numbers were spoilt in the memory of one member of a gang of two. After 97 such slips early on, the job ended rightly in four runs. With 2,335 throughout, one gang broke, and it ended rightly in four runs too.

A cancellation that no step shows can fail an audit on any node. So after two gangs have broken with no work saved between them, a failure only calls for further runs.

Not covered: memory and messages between two runs of steps, loads, sums over slices, environments and sector tiles. Carrying each output's signature to the next step's input would cover the first.
