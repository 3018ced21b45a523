# A review of both proofs, as defaults

**The question.** May a norm or a circuit run once by default? The proofs [for norms](../../docs/proof-for-norms.md) and [for circuits](../../docs/proof-for-circuits.md) were checked independently of the code, up to the commit "Flatten only the narrow stages where all would be too dear".
Earlier forms had been reviewed ([norms](review-of-the-proof-for-norms.md), [circuits](review-of-the-proof-for-circuits.md)), so this reading dwelt on what is new.

**The answer.** Yes. No step of either theorem was found wrong, and no limit was too low on a sound processor. Two faults of a processor went unseen, and both are [fixed](../bugs/Z40-faults-in-scaling-and-loading.md).

## The reading

| part | finding |
|---|---|
| Open sites | I is a majorant of \|a⟩⟨b\|, also where a site calls its bra the ket. An open leg is not gauged. |
| Ket and bra apart | Both Hermitian parts of an error count. Merging a ket errs by under 600u of the site's norm. |
| Gauged leaves | Two roundings at random and the long doubles stay under 5u. A leaf that is not normal drops the proof. |
| Premise 4 | It holds for the longer stretches and the new addition of a patch. Only a check lifts its sums. |
| Proving a norm again | A joint stage ends only where both layouts have a whole cut, and is charged for both. A flattened order is read from its program like any other. |
| A circuit's head, and the allowances r_k | The head begins from the leaves. A block's mode that the running tensor lacks is an index of lemma 1's fourth kind. |
| Carrying a certificate over | V, Q and J are covered for every kept checkpoint and for a finished run, also over three plans. |
| Hidden readers | The search only proposes. Ends, gains and the lack of a cycle are verified afterwards. |

## Trials

The references share nothing with Harrow: Python's integers for the small norms, and a C loop in double-doubles for all else. Proofs were eager. Each norm was submitted twice and each circuit six times, with other orders and tolerances, from 1e-12 up.

| jobs | trials | proved | too low | most error over limit |
|---|---|---|---|---|
| norms of 6 to 30 sites, D up to 9, with up to three open sites | 9,006 | 5,770 | 0 | 0.21 |
| norms up to 9 × 9, or with D up to 9 | 140 | 83 | 0 | 0.06 |
| the same on gangs of 2 to 5 | 52 | 6 | 0 | 0.01 |
| circuits of 12 to 16 qubits | 4,662 | 3,146 | 0 | 0.11 |
| circuits whose diagonal gates came joined | 1,182 | 504 | 0 | 0.09 |
| circuits of 16 to 18 qubits on gangs of 2 to 5 | 198 | 89 | 0 | 0.03 |

About 2,400 norms and 2,200 circuits ran with AVX2. Of the proved small norms, 59 were certified as circuits. No measured job passed with too low an estimate, and each alarm was raised without a proof too.
On the gangs, the norms that were looked at and not proved had been planned with two runs.

- **Norms:** decaying and Gaussian states, diagonal gauges up to 1e±25, dense gauges, differences of close states, exact zeros, sectors that fade and return, equal entries, terms below the last place, underflow, sites scaled by 2^±400, and matrices on bonds.
  No norm with an operator, or with one entry of a bra changed, was `bounded`. Twisted bonds were tried too.
- **Circuits:** Haar gates, echoes, the identity or SWAP plus 2^-56 to 2^-48, equal rows, small angles, kicked and XXZ chains, almost unitary gates, shrunken sectors, gauges, projectors, tiny entries and tiny amplitudes, and Toffoli gates. Half had a given order, with time or against it.

**Failed proofs.** In 21 measured norms, trying a proof cost no run. Of 21 circuits whose proof failed, most of them tiny amplitudes, 7 took no more runs than without it, and 14 took 1 to 5 more. None raised a new alarm. `verify=True` ran at least twice in all 120 jobs.

**Kills.** Three norms each lost a member, went on from a checkpoint and stayed `bounded`. A circuit went from 7 nodes to 16, lost two, and stayed `certified`. All were within their limits.
No norm kept its proof through a new layout in these trials, so that rests on the reading and on its own test.

## A faulty processor

Each trial flipped one bit of up to four numbers in the registers of a running job.

| | trials | wrong by more than the tolerance | beyond the limit, but within the tolerance |
|---|---|---|---|
| circuits, before the fixes | about 650 | 3 | 3 |
| norms, before | at most 800 | 1 | 0 |
| circuits, after | 550 | 0 | 4 |
| norms, after | 375 | 0 | 0 |

Two of the three wrong circuits were not traced. They came before the seal on a block's copy of a replicated input, too. The holes were hit so seldom that the last two rows are no proof that none is left.
After the fixes, one norm stopped at an internal check, and one circuit had not answered after 15 s on a crowded machine.

## What is left

- A fault in the head's rounding, or just after it, meets only the usual audit with 512 times its slack, which is about 3e-11 of the tensor's norm. The largest such error that was seen was 5e-13.
- A norm's bound is for the tensors as they were submitted, and no bound came within a factor of 4 of its error. Unlike a certificate, it is given also for a network that is marked `doubles_only`, as are all those of `harrow.expectations`.
  That is sound for a quimb state: the client only copies, conjugates and selects its entries, and a power of ten becomes a scalar, with which no proof was given. Only a circuit's gates are rounded, and a norm with their labels now gets no proof.
  None of 36 small circuits had got one before. Refusing the proof for every such mark was simpler, but would have cost exact states a second run for nothing.
- Z42: a job that had stopped to take 18 nodes, of which 2 then left, stood still for the whole 120 s of `kLongestStopToGrow`. Its request kept the old size, which the planner refuses. It was seen once, and has since been [fixed](../bugs/Z42-stood-still-for-nodes-that-had-left.md).
