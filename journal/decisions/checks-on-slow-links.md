# What a check costs where the links bound a job

**The problem.** On 96 hosts with links of about 240 MB/s, the heavy night's bytes need six times as long as its flops, and a second run sends all of a job's bytes again.

**The outcome.** The mirror and sectors now send 48 bits, as dense jobs did. Every job of that night then sends at most 1.52 times the bytes of one run in whole doubles. Fewer bits were built, and lost.

## Which check each job gets

Planned for 96 nodes of two threads, with a sixteenth of the cluster. The last two columns are bytes, over those of one unchecked run in whole doubles.

| jobs | check | before | now |
|---|---|---|---|
| random complex norms, in their real form; disguised lattices; real norms that stay dense | a second run | 1.52 | 1.52 |
| real norms with the mirror: 2 to 3 of the 16 jobs, and 1 to 4 of the 10 large ones | a second run | 2 | **1.52** |
| deep circuits | a certificate, in 64 of 72 plans with other seeds, rates and shares | 1 | 1 |
| deep circuits whose layout gets no certificate | a second run | 1.52 | 1.52 |
| the small sliced circuit | a pair of shifted runs | it sends nothing | |
| physical states with bonds of 2, and the quench with bonds of 3 | a proof | 1 | 1 |
| the other physical states, the Ising model, and the circuit with a charge | a second run, with the mirror or in sectors | 2 | **1.52** |

No random state can be proved: [its bound misses by 100 times or more](proof-for-norms.md#which-jobs-are-proved). On the 96 machines no job needed a further run, and a check computed for 0.76 to 1.17 times as long as its answer.
Of 24 further plans of the three deep circuits, six had no certificate. Two kept two halves, or had no head that fitted. In four, all of the dense circuit, 20% or more of the amplitudes were predicted to miss, so a certificate would have gained little on 1.52.
Narrowing and widening took about 7% of the computing threads' time. The kernels take 12 and 9 ns for a group in the cache, and 20 and 15 from memory. Prefetching changed nothing.

## What changed

| change | gain by itself |
|---|---|
| 48 bits for the mirror and for sectors | 24% of such a job's bytes. By the plans that is 4.5% of the night's, and 9% of the large night's. |
| Only a piece's entries are narrowed and sent, and not the zeros that pad it | Without it, the padding of 5 to 25% would have been sent, as it never is in whole doubles. |
| On a busy cluster, the mirror and narrowing are also taken if they save work (`is_faster`) | The large `d2-real` had stayed dense, since its mirror has 32 blocks and alone would take 74 s for 72. Its mirror sent 375 GB a run for 521. |

None of these has been timed on separate machines by itself.

The argument for sectors is that for dense jobs: the noise is drawn afresh in each run, and the check measures it. A piece in sectors is a list of numbers like any other. The mirror stores one of two conjugate entries, so both get that one's noise.
Fifteen jobs of the physical and the symmetric night were run with 48 bits. All passed after two runs, with distances of 2e-16 to 6e-14 against a limit of 1e-13. The table of hard inputs has a row for them.
**Real states have little room:** a few percent of them should need a third run, which costs half as much again as narrowing has saved.

In 286 of the accuracy trials, of norms, sectors and splits, none of 48 errors above the tolerance was missed, and in 92 with `--narrow` none of 18. The false alarms, 2 and 0, are those from before the change.
That option counts few trials as narrowed when several run at once, since their gangs then have one member and send nothing. Their bits are the same on any gang.

Nodes of format 9 would send the padding, so these plans are made only in format 10.

## A check with fewer bits than its answer

This was our first idea, since more noise in a check seems only to make its estimate safer. It is wrong twice, and was not built.

- The estimate is 1,024 times the distance, whichever run caused that. So the check has no more room for noise than the answer.
- [A check's noise can shrink a lost part away](limit-of-a-second-run.md), if that part cancels down to the noise again and again. With 36 bits a cancellation of 2^33 would do, where it now takes 2^45. That is a new hole, of the kind that ended [the probe](../bugs/A3-probe-misses-sampled-care.md).

A floor of noise for a whole block does not close it, since one term of a direct sum has blocks to itself. Only last places that are fixed before the run would, and they need each tensor's size beforehand.

## An answer with fewer bits than its check

That is sound. The distance contains the answer's error whatever caused it, and the check stays as it is. "Try fewer than 48 bits for the answer's run" has it.

We expected a norm to need only about 34 bits. Random noise on N entries has a share of 1/√N along the environment. **But that holds only for flat tensors.** In a real form the identity's one entry carries much of the value, and so does the first entry of a ground state.
So the groups of a piece shared a fixed budget, with 16 to 48 bits each, such that their last places were alike. A message then keeps the length that its receiver expects.

Each figure is from one run with a mean of 28 bits, and so may be off by a factor of three. "Bits needed" is for a distance of 4e-14, at which one job in 80 needs a third run.

| jobs | distance with 28 bits | bits needed |
|---|---|---|
| nine random norms with about 2^24 entries | 3e-11 to 5e-10 | 37 to 42 |
| nine with about 2^28 | 5e-12 to 4e-10 | 35 to 41 |
| two disguised lattices | 8e-12 and 5e-11 | 36 and 38 |
| five physical states at the night's size | 1e-10 to 1e-9 | 40 to 43 |
| a circuit | 8e-9 | 46 |

The size hardly helps, since the noise comes from the few pieces that hold the largest entries, and those cannot borrow from others.
With 41 bits and a byte for each group's width, a job would send 7% less. Only true norms could have it, since a circuit or a small expectation value would need a third run or begin again.
And physical states use up to 6e-14 of the 1e-13 already. So it would gain about 5% on a night of random states, and could well lose on a real one. It was reverted.

## What is left, by its likely gain

| idea | gain | what it needs |
|---|---|---|
| One last place for a whole *block* of the answer | 9 to 16% of a norm's bytes. Simulated, physical states needed a mean of 32 to 35 bits, random ones 36 to 39, and a circuit 47. | Messages whose length the receiver does not know, and a forecast of which jobs damp their noise. |
| Both runs in step, with the second sent as its difference from the first | Up to 40%, reasoned only: the difference needs about 10 bits. | Twice the memory, and a gauge that can be undone at each exchange. |
| 48 bits for proved norms | 24% of their bytes, or 4% of the heavy night with physical states. | Seals that are made after the rounding. An exchange adds 362 roundings to its stage, which about doubles the bound, and at the size of production that is 4e-11 to 8e-11 already. |
| 48 bits for certified circuits | 2% of the night, and 4% of the large one. | The same seals, and a proof that the dither has no bias: a double's last place in each of 30 exchanges would use a third of what 26 qubits are allowed. |
| Two narrow runs of the mirror in place of a proof | About a tenth, for real states. | Nothing, but it would turn a proved limit into a measured one. |
