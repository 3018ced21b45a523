# N10. After a recovery, a node could stay out of the cluster for good

Found by a developer, while fixing or checking other bugs.

## How it showed

In the test of a recovery from a former voter, the ledger stayed at four voters though a fifth node ran and reported no trouble.

## Cause

That node's lease was renewed without complaint, yet the manager never invited it. It had registered just as the former voter died, so presumably the recovered log had the grant of its lease but not the registration.
A node registers again only when its lease ends.

## Fix

A node registers again whenever it learns of a new era.

## Test

`RestartTest.AFormerVoterThatTheRosterOmitsCanRecoverTheLedger` checks that every remaining node has a new lease.

## Cost

A recovery ends every node's roles and gangs, which go on from their checkpoints.
