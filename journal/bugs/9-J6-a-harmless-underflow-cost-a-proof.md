# J6. The check of an Ising lattice took 5 to 14 times the unchecked job

**Fixed for the norm. The cylinder's case did not repeat.** An independent test of accuracy found it in format 9. No number was wrong.

The norm of a thermal state of 11 × 130 sites took 8.7 s unchecked, and 49.9 s in three runs by default. The manual allows three times.

## Cause

The job was planned for a proof, in a form with 2.3 times the flops of the split one that the unchecked job takes. Its run then underflowed, which the theorem did not cover. So it was checked twice, in that dear form.

Each ket is a product of four vectors, but is rounded, and so is not quite a product. Entries of a merged site that should be zero are therefore 1e-17.
The boundary has entries with ten such factors, and the product of two corners has twenty, which is beyond the doubles. **Any wide state with noise in its forbidden entries can lose its proof so.**

We first suspected the flag of the audits' own arithmetic. Trapping the underflow in a debugger showed a product of the run itself. Where its tiny factors come from is reasoned.

## Fix

[The theorem](../../docs/proof-for-norms.md#underflow) now covers an underflow that stays below 2^-300 of the largest entry of its own pass's output. The guard of a proved run tests that after each pass that has underflowed, and clears the note.

| option | why not |
|---|---|
| Set tiny entries of the leaves to zero | A check of a run that has lost its proof would not see what was dropped. Weights that merely decay underflow too, at the widths of production. |
| Keep a proved run's tensors 2^200 times larger, as a check does | It buys three more factors of 1e-17. |
| Trust the running note of what was lost | It is an estimate, and no bound. |
| Bound each pass's units beforehand, in the proof | The proof knows phases and not passes, and one phase can have thousands of steps. |

The test needs nothing from the plan, so it also serves the plans of format 9, and a member of format 9 only causes the second run that it always did.
If such a run is checked after all, its result now says `may_underflow`, since the note is gone.

| one core, processor seconds | unchecked | before | now |
|---|---|---|---|
| the thermal norm, 11 × 130 | 8.7 to 9.3 | 49.9, in three runs | 18.4, in one |
| the cylinder, 22 × 150 | 12.4 to 12.8 | 27.4, in two runs | 29.1, in two |

The cylinder was within the manual's limit on this processor, a Zen with AVX-512, also with `37f04efe`. Fifteen other sizes, couplings and bases of both lattices now took at most 2.4 times the unchecked job.
A cylinder with an even number of rows is the norm of its own half, and one of 22 × 100 was planned as a proved norm. So the first report may have had the same cause there. We could not show that.

## Tests

`tests/test_proved_norms.py` has the thermal state, a ground state with shrunk noise, and one whose leaves lose entries as they are loaded, which must still be checked. `harmless_underflow.test.cc` has the rule.

The trials against exact integers have a new family, `underflowing`. Of 100, 36 were proved before and 99 now. In 500 of each of the seven families, 3,191 were proved, 57 of those were wrong by over 1e-10, and no error was above 0.081 of its bound.
The argument has not been checked independently.

## Cost

None in a run that does not underflow. An underflow in a leaf, in joining blocks, or in a block that shrinks by over 2^700 in one pass still costs the proof.
