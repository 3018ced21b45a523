# N1060. A deep circuit took four runs

In [one plain night](../measurements/the-night-profiled-last.md), `deep-03` of seed 95005 took four runs, and 317 core-seconds in place of 66. A kill had struck it, so we feared that a resumed run had computed something wrong.

**The same network also takes four runs with no kill. Its ordinary roundings lie at the edge of the check's margins.** We found no fault, and the cost remains.
The night's log gave no reason, so this is inferred for that one job. The log now gives one.

## The ways to four runs

A probed job makes a gauged run and a probe. In any doubt a plain run follows, and the gauged one becomes its check. A perturbed run is the fourth.

| why the third run | why the fourth | seen below |
|---|---|---|
| The gauged run failed a seal, or an audit was doubtful. | It cannot serve as a check. | never |
| The probe is over 2.6e-5 off, which is 1e-10 × 2^29 / 2,048. | The gauged and plain runs differ by over 4.9e-14, which is 1e-10 / 2,048. | 5 times |
| The trails differ by over 2^-9. | the same | once, and once with three runs |
| The answer underflowed, or its running estimate exceeds the tolerance. | the same, or that estimate again | never |

A suspected processor takes at least five.

## Without kills

`deep-03` ran alone, with several cluster sizes and stated rates, so as to get different plans. A fifth trial was stopped in its probe, after 150 s on a loaded host.

| nodes | GFlop/s, GB/s | runs | the probe's distance | the gauged run's error |
|---|---|---|---|---|
| 32 | 30, 2 | 2 | 4.2e-6 | 5.6e-14 |
| 64 | 30, 2 | 2 | 6.6e-6 | 8.7e-14 |
| 32 | 50, 1 | 2 | 2.3e-5 | 7.9e-14 |
| 32 | 20, 1 | **4** | **3.7e-5** | 1.1e-13 |

So its probe passes or fails by the luck of the plan. And in all four plans its gauged run was over 4.9e-14 off, so a failed probe costs two more runs. The plain answer's error was 2e-15.

Narrower plain circuits of the same 4,000 tensors, with `probe=True`:

| qubits | circuits | three runs | four runs | estimates of those that passed at once |
|---|---|---|---|---|
| 16 | 120 | 1 | 5 | median 1.8e-11, largest 9.3e-11 |
| 20 and 21 | 46 | 0 | 0 | largest 9.0e-11 |

The usual estimate is only five times below the tolerance. Every probe that was too far off led to four runs.

In the two jobs whose trails differed, we compared the marks leg by leg. They differed only in a few late legs, where tensors had unrelated contents in the two runs. In one, the answer's tensor fell to 2^-53 of the usual size.
That fits a slice that is exactly zero, and so all noise. The rule for [void blocks](../decisions/guards-in-passes.md#void-blocks) does not cover slices. The 27-qubit circuit that once ran a third time was not run again.

## With kills

Three circuits of 22 qubits each ran undisturbed, and then with two kills, with checkpoints every 0.3 s. Four of the six new gangs resumed from a checkpoint, and two from step 0.

| check | gang sizes | runs | value and error estimate |
|---|---|---|---|
| probe | 16, 15, 14 | 2 | the same to the bit |
| probe | 14, 13, 12 | 2 | the same to the bit |
| `verify=False` | 12, 11, 10 | 1 | the same to the bit |

The estimate follows from the probe's value, so the probe too was unchanged. The gauge has no seed that could change: it depends only on the network. No checkpoint within an operation was forced.

## What changed

The node that adds up the runs now logs a line such as `job J: needs a further run: the probe is 3.7e-05 off, the steps suggest 7.3e-14`. It also names a failed audit or seal, an underflow, a stray trail, and each check's distance, in which a gauged run's counts double.
`test_the_log_says_why_a_job_takes_further_runs` fails without that line. Jobs of samples, and those without a cluster, log no reason.

None of these remedies was built:

| remedy | why not |
|---|---|
| A narrower margin for the probe, or for the gauged run as a check | It weakens the check. |
| A second probe, with a narrower margin for both | It would cost half a run in place of two, but needs a new argument and new trials. |
| No probes for circuits of thousands of tensors | About 96% of them pass, and would each pay for a check in doubles. |

With `tolerance=1e-9`, all five probes that were too far off would have passed.
