# N750. Two sound voters stopped their own members behind a leader whose link crawled

Found by a developer and by a tester, each while attacking the fix of N740.

## How it showed

With the leader's node limited to 100 kB/s, two followers stopped their members after 17 and 20 s. The two that were left were too few to take the lead, and the ledger hardly served until the fault was healed. One more failure would have cost the quorum.

## Cause

They lagged behind the other followers by the leader's fault. N20 excused only a member that knew of no leader at all.

## Fix

A follower that answers is not blamed while its probe of the leader goes unanswered, and it does not stop while two other followers miss the leader.
That left one run of four in which a lagging follower stood for election, and the old leader won again, three times. So the most advanced of those that miss the leader now stands.

## Test

`LatenessTest.NorIfThatLinkOnlyCrawls`; and under load `python -m tests.faults.soak --episodes as_leader:crawl`. The other two rules have no test of their own.

## Cost

A follower whose log hangs is stopped later if the leader has failed too.
