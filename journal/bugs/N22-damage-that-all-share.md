# N22. Once all voters shared a damaged entry, one more flipped bit stopped their repair for good

Found by a developer, while fixing or checking other bugs.

## How it showed

Five voters had the same damaged entry, as they do after a recovery from a damaged disk. One got a second. It was never replaced, and every audit from then on showed nobody sound, which any change of voters needs.

## Cause

The fix of [L1](L1-two-damaged-disks.md) trusts no member that holds a damaged entry. That left none.

## Fix

If every voter has been heard and every one is damaged, no better copy exists. The content that three share is then right, unless two others agree on another.

## Test

`ReplacementTest.DamageThatAllVotersShareDoesNotStopTheRepairOfOneThatDiffers`, and `AuditRules.DamageThatAllShareIsOverlookedOnlyOnceAllAreHeard`.

## Cost

None in ordinary use. If a voter is away as well, its disk may be the sound one, and repair still waits for it.
