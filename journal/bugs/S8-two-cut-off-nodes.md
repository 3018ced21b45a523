# S8. Two cut-off nodes that reached each other held a job

Found by the review of `6b9627d`, independently of the code.

## How it showed

Two of seven nodes reached the ledger and each other, but nobody else. A job for one node was given to each in turn, beside five idle ones.

## Cause

A coordinator took itself for cut off only if it lost members. These two answered, and failed with troubles of their own. Its successor also forgot whom it had suspected.

## Fix

After every broken gang, and whenever a gang's links are tested, the coordinator tests its own links to five other nodes. If more than two are bad, it resigns. A job's suspects are kept in the ledger, and are the last to be made its coordinator.

## Test

`Standstill.TwoCutOffNodesThatReachEachOtherHoldNoJob`, and `two_nodes_reach_only_each_other` in `tests/faults/test_standstills.py`. In the case that first showed it, the job stood still for 20 s.

## Cost

6 MiB of traffic after a broken gang.

## What failed

Resigning used to report that no node was in use. A coordinator can now resign while its gangs run, and two old seeds of the simulator caught it giving back nodes that it still used.

## Since then

The coordinator's own test is [gone](../decisions/fewer-rules.md). It resigns if its node fails a gang's test, and the verdict keeps the job from both nodes. Both tests are unchanged.
