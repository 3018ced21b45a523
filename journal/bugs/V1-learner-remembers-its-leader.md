# V1. A learner kept the ledger down for good

Found by the review of `6b9627d`, independently of the code.

## How it showed

The quorum was lost while a node was joining, as in two of six plain rolling restarts. With all nodes back, each said that the ledger "has a leader, but is out of reach",
and `harrow recover` refused.

## Cause

Any member that named a leader was taken as proof of a quorum. A learner never campaigns, so it never forgets its leader. Neither does a leader whose log hangs.

## Fix

A member counts as serving only while a linearizable read through it has just succeeded. A voter that merely names a leader counts as one of those that may yet elect one.
A learner counts for nothing.

## Test

`RestartTest.ALearnerThatRemembersItsLeaderDoesNotHoldUpTheRestart`, and `RestartRulesTest.NeitherALearnerNorALoneLeaderProvesAQuorum`.

## Cost

Each voter reads the roster twice a second. A voter's report has two more states.
