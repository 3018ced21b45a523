# N15. An etcd that needed over 30 s to start would be stopped for ever

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by reading, while looking for anything that turns a starved host or a slow disk into a ledger that never comes back.

## Cause

A member without a leader counted as stuck after 30 s, and the next restart killed it. etcd reads its whole database as it starts, and that may be 8 GiB. A recovery's trial had the same limit.

## Fix

A member that is stopped as stuck gets twice as long next time, up to 16 minutes, until it has had a leader.

## Test

`LocalMember.OneThatWasStoppedAsStuckIsGivenLongerNextTime`.

## Cost

After several restarts that brought no leader, the next comes later. Running members still elect one as soon as they can. From such a disk, `harrow recover` may have to be run more than once.

Checked independently of the code: the same fault was looked for elsewhere, and found in the time that a learner is given ([N125](N125-learner-of-a-large-ledger.md)).
