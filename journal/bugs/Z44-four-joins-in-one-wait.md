# Z44. A test gave four voters one minute to join

`VoterTest.WithThreeGoneForGoodOnlyTheOperatorRestartsTheLedger` had failed at loads of 120 to 300. Four copies of it on one core, beside 40 busy loops, failed 4 times in 8.

## Cause

Each time "the voters did not settle". After `harrow recover` the ledger has one voter, and four more join in turn. In the log that was read the ledger served throughout, each join took 10 to 20 s, and the test's one wait of 60 s ended during the fourth.

## Fix

The test waits for each join by itself. A standstill of 60 s still fails it, but the four together may now take longer.

`WatchdogTest.TheLeaderReplacesMembersThatAnswerButApplyNothingIfTheirNodesCannot` was left alone. Its failure was [Z62](Z62-leaderless-member-spoils-joins.md), a fault of the product.
