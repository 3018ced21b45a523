# L5. One blob that could not be repaired stopped the repair of all later jobs

Found by the review of `6b9627d`, independently of the code.

## How it showed
With one result lost, a sound one still had two copies 130 s after a holder had died, and repairer after repairer had resigned.

## Cause
A repairer resigned at its first failure. Its successor trusted nothing, so it read every blob again from the oldest, and met the same one.
A lost copy also waited behind that reading, however long it took.

## Fix
The work is in four kinds, and each yields to the others after a stretch: blobs that have lost holders, those with the fewest left first; the check of
restarted holders, which keeps its place; failed repairs, each in its turn and with a tenth of the time; and the scrub. Since [L4](L4-repair-through-own-disk.md) a
repair needs only the repairer's links, so it resigns only if a roll call shows that nodes do not answer it.

## Test
`Care`: `ABlobThatIsBeyondRepairNeitherHoldsUpLaterOnesNorEndsTheRepairersOffice`, `TheBlobWithTheFewestCopiesIsRepairedFirst`, `ARepairThatHasFailedIsTriedAgain`.

## Cost
A restart of any node costs one more reading of the list of blobs. A repair that has failed is tried again less often than each second. Blobs are still repaired one at a time.

Checked independently of the code: the case that showed it passes.
