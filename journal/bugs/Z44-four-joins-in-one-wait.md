# Z44. A test gives four voters one minute to join (open)

`VoterTest.WithThreeGoneForGoodOnlyTheOperatorRestartsTheLedger` had failed at loads of 120 to 300. Four copies of it on one core, beside 40 busy loops, failed 4 times in 8.

## Cause

Each time "the voters did not settle". After `harrow recover` the ledger has one voter, and four more join in turn. In the log that was read the ledger served throughout, each join took 10 to 20 s, and the test's one wait of 60 s ended during the fourth.

## What was tried

The test waited 60 s for each join by itself. Beside the same loops it then passed 8 times in 8. Those runs took 87 to 97 s against 96 to 105 s before, so the host was somewhat less busy.
But it then allowed four minutes where it had allowed one, and an independent reading found it less strict. So that was taken back, and the test can still fail on a host that is overloaded so far.

`WatchdogTest.TheLeaderReplacesMembersThatAnswerButApplyNothingIfTheirNodesCannot` was left alone. Its failure was [Z62](Z62-leaderless-member-spoils-joins.md), a fault of the product. It passed 12 times in 12, three at a time on one core, at loads of 100 to 250.
