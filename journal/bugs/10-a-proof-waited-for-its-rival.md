# A proved norm waited for a rival that did not fit

**Fixed.** An independent test of the new plans found it before any release. No number was wrong.

A complex state had one diagonal site in 37, on nodes that its proved form just fits. Five shapes had planned for 0.3 to 4.2 s. Since the fix of [J5](9-J5-a-proof-in-a-dense-form.md) they took 7 to 96 s, for the same proved plan.

## Cause

A few diagonals give a proof a rival, and the rival's whole ranking was planned first. A search's budget is a share of its own predicted run, so the worse a rival fitted, the longer it was searched.
If no form of the rival fitted, its refusal would also have been the job's.

## Fix

Each form of such a rival first gets a rough plan, in hundredths of a second. It is searched only if that fits, and takes at most twice as long as the proof's rough plan (`ProvableNorm::may_lose_to`). So its budget, too, is bounded by the proof's work.
The ceiling is not by the clock, so a busy machine chooses the same form. The state of 12 x 30 sites now plans in 0.7 s.

A rival's refusal is forgotten. It is planned on a copy of the leaves, so that the whole ranking can begin afresh if the proof fails after a form was skipped or refused.

A norm with a symmetry or with bonds above 2 has no such ceiling, as in format 9: a rough plan knows nothing of sectors or of the mirror.

Tests: `RivalOfProof` in `src/prepare/forms.test.cc`. J5's test is unchanged.

## Cost

A norm with a rival has one more copy of its leaves while it is planned. A rival is missed if its rough order is far worse than its best, and the proof's is not.
