# Z62. A hung member without a leader spoiled every join

Found by `WatchdogTest.TheLeaderReplacesMembersThatAnswerButApplyNothingIfTheirNodesCannot`, once, on an overloaded host.

## How it showed

The logs of two voters hung. Only one of them was bypassed, and for two minutes every learner's etcd ended with "member count is unequal". Neither voter was replaced.

## Cause

A joining etcd takes the list of members from the first one that answers, by the order of their URLs. The other hung member came first, and its list was old.
A member counted as stuck only while it followed a leader. Presumably this one had none: its own state was not logged.

## Fix

Every member that is lost and still answers is bypassed during a join. `HealthCheckTest.ALostMemberThatAnswersWithoutALeaderCountsAsSilent` forces a member to lose its leader.
