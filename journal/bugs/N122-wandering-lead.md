# N122. On an overloaded host the ledger's lead moved again and again

Found by a developer, while fixing or checking other bugs.

## How it showed

The lead passed five times in a minute, each time from a voter "whose node has failed", and repairs timed out. No lease had ended.

## Cause

Followers gave the leader's node one second to say that it was fit, and dropped a later answer. In that run the voters' nodes often took longer, while the others did not: a node's HTTP threads give way to its own etcd.
So a node that always answered, but in two or three seconds, counted as silent for 8 s, and its successor fared no better.

## Fix

An answer may take the whole 8 s, and counts when it comes. The watchdog goes on with its rounds meanwhile. A candidate for a vote has 5 s to answer instead of one, since passing it over also counts against the manager.

## Test

`ReplacementTest.ALeaderWhoseNodeIsSlowToAnswerKeepsTheLead`. The original run was not repeated.

## Cost

One short-lived thread a second on each follower. A paused candidate delays a repair by 4 s more. A node that answers nothing for 8 s still loses the lead.
