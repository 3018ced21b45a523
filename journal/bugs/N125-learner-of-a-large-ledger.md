# N125. A ledger whose database took over 60 s to copy could never gain a voter

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by reading, as another case of [N15](N15-etcd-that-is-slow-to-start.md).

## Cause

A learner answers nothing while it receives the database, and was given up after 60 s. So was the next. The database may have 8 GiB.

## Fix

A learner has a second more for each 10 MB of the database.

## Test

`EtcdTest.ALearnerIsGivenLongerTheLargerTheDatabaseIs`. No copy that slow was run.

## Cost

A learner that hangs is given up that much later.
