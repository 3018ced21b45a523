# N120. A restart could leave three voters, which confirmed writes that were on only two disks

Found by a developer, while fixing or checking other bugs.

## How it showed

Four voters lost two disks in a power cut. The ledger came back with three voters, two of them running, and took writes.

## Cause

The first fix of [N12](N12-four-voters-lose-two-disks.md) removed a voter to get a quorum. Only submissions waited for a fourth. A job's end, a deletion or a revoked token did not, and two more failures could undo them.

## Fix

No restart removes a voter. One begins an empty log instead, as N12 now describes.

## Test

`RestartTest.FourVotersRestartThoughTwoDisksAreEmpty` requires four voters from the first answer on.

## Cost

The call `ledger-renew-log` is new, `ClosingEntry` has changed, and `LogSummary::forced_removal` is gone.

A ledger still has fewer than four voters while it grows, if the operator has founded it with fewer or has run `harrow recover`. It takes no job then.

Holding back users' writes until there were four voters was not chosen: a node with an old roster would not know when to, and a read could show a write that was never confirmed. [N580](N580-recovered-ledger-confirms-on-one-disk.md) later found a way.

Checked independently of the code: four voters with two bad disks had four more power cuts, each within 2 s of a start, five times over. They came back with every write. A disk that takes no new log gave [N322](N322-empty-log-for-the-wrong-disk.md).
