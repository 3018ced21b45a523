# A11. The mirror let rounding errors grow exponentially

Found by an independent test of symmetric networks. With a gauge of condition 2 on the bonds, a complex norm was off by 5e-9 on 5 × 20 sites and by 4e3 on 4 × 100, where dense tensors are right to 4e-14.
Checked jobs raised `Inexact`, and unchecked ones returned those numbers.

## Cause

A cut keeps one of each state and its image, and the exchange fills in the other. A state that is its own image kept an entry and that entry's image, each with its own roundings.
So each exchange left an anti-Hermitian error on the cut's diagonal, and turned the rest of that error Hermitian. What was left evolved by the transfer matrix *with a projection at each cut*.
Unless the gauge is unitary, that has a larger eigenvalue than the transfer matrix itself.

## Fix

The sender replaces those two entries by their mean (`Storage::finish`), so the whole tensor is Hermitian after each exchange. [The list of shortcuts](../decisions/shortcuts.md) says why that is as stable as the plain contraction.
Copying one entry over the other was not built: it would leave the imaginary part on the diagonal as a case of its own, and the argument would not hold.

No layout changes, so stored plans get the fix. Their checkpoints were kept at first, and an independent test of the upgrade then got 1.8e789 for 6.4e777: the error had grown before it was saved.
So a mirrored plan's captures have a format of their own, and older ones are computed again. A gang with an older member keeps the older format.

A member of format 7 does not take the mean. Until the cluster's format is 8, a job is therefore planned without the mirror, unless it fits only with it (`search_for_format`).

A sum says whether all its gang's members were upgraded (`vouched_for`). If not, it is computed again, unless the job's check passes it.
An older coordinator cannot have that done, and may let an older node add up. So under one, an upgraded node fails an unchecked job rather than work beside older members.

**What is left:** a job that older nodes alone compute, or that they coordinate and add up, is as that release would give it ([N1430](N1430-what-older-nodes-add-up.md)).

## Tests

`SectorsTest.AMirroredPlanTakesNoCheckpointOfTheOlderFormat`, `OlderNodes.SumsThatTheAssemblyDoesNotTrustAreComputedAgainWithoutThem`, and `test_a_sum_whose_error_has_grown_is_computed_again` on a backup of format 7.
`test_the_mirror_lets_no_rounding_error_grow_in_a_gang` and `_in_one_process`, whose five complex cases failed before; `OlderMirrors.BesideOlderNodesOnlyAJobThatNeedsTheMirrorGetsIt`.

## Cost

An exchange conjugates and averages the slabs of the states that are their own images: 4 of the 10 that are dealt for one bond of 4, and 16 of 136 for two. It was not timed.
