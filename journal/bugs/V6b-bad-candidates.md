# V6b. Two bad candidates were invited in turn for ever, while healthy nodes stood by

Found by the review of `6b9627d`, independently of the code.

## How it showed

With etcd's ports blocked on two nodes, the ledger stayed at four voters.

## Cause

A failed learner was waited for 60 s, but passed over for only 20 s. So each one's turn outlasted the other's exclusion.

## Fix

A node that fails comes after all that have not, and after those that failed earlier, until the voters are in order again. The list is kept in the ledger, so a new manager goes on with it. A node whose etcd port neither answers nor refuses, or whose member was just removed as silent, is put on it without the wait.

## Test

`ReplacementTest.CandidatesThatCannotBeCalledDoNotKeepASoundOneWaiting`; `MembershipRulesTest.NodesThatHaveFailedToJoinComeLastAndThenInTurn`.

## Cost

One new key. A voter may go to a crowded host first, and move again later.
