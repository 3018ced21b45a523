# N25. Two tests of the voters ran out of time on an overloaded host, and each silent voter slowed every step of a repair

Found by a developer, while fixing or checking other bugs.

## How it showed

`VoterTest.TwoPausedVotersAreBothReplacedAndNoJoinWaitsForThem` and `ABypassedVoterCanBeOneOfTheThreeThatRestart` did not settle in 60 s, in the same two minutes, at a load average of 400 to 730 on 32 cores.

## Cause

In the first, the last removal came just as the time ran out. Since [V2](V2-removed-before-successor.md) a silent voter stays until its successor votes, and each of the manager's rounds waited a second for each such voter in turn.
A trace showed seven rounds with two silent voters, and five with one.

In the second, both joins were done after 38 s, and took 10 s each. Why the test did not see five voters in the remaining 22 s is **not shown**: its check needs five answers in a row within a second each,
and meanwhile a sound node's lease ended. It passed twice on one shared core, once beside eight busy loops.

At a load average of 800 to 1,500 the first failed again before this fix, and so did `RestartTest.ARecoveryPassesOverADatabaseThatIsWrongAndKeepsTheWritesOfItsLog`, while its members' syncs took 1.1 to 1.5 s.
All three passed with the fix at about 900. That is no proof that they always will on such a host.

## Fix

Members that were silent at the last round are waited for together. The others are still asked in turn, since each thread needs TLS connections of its own.

## Test

The first of those tests, whose limits are unchanged, and `HealthCheckTest.SilentMembersAreWaitedForTogether`.

## Cost

One short-lived thread for each silent member in each round.

Checked independently of the code: the new test fails if silent members are asked in turn.
