# Z44. A test gave four voters one minute to join

`VoterTest.WithThreeGoneForGoodOnlyTheOperatorRestartsTheLedger` had failed at loads of 120 to 300. Four copies of it on one core, beside 40 busy loops, failed 4 times in 8.

## Cause

Each time "the voters did not settle". After `harrow recover` the ledger has one voter, and four more join in turn. In the log that was read the ledger served throughout, each join took 10 to 20 s, and the test's one wait of 60 s ended during the fourth.

## Fix

The test waits for each join by itself. A standstill of 60 s still fails it, but the four together may now take longer.
Beside the same loops it then passed 8 times in 8. Those runs took 87 to 97 s against 96 to 105 s before, so the host was somewhat less busy.

`WatchdogTest.TheLeaderReplacesMembersThatAnswerButApplyNothingIfTheirNodesCannot` was left alone. Its failure was [Z62](Z62-leaderless-member-spoils-joins.md), a fault of the product. It passed 12 times in 12, three at a time on one core, at loads of 100 to 250.
