# N11. Two failures just after a sixth voter's removal could stop the ledger for good

Found by a developer, while fixing or checking other bugs.

## How it showed

The seeded search of the voters' rules found it, within the first thousand seeds, once voters were promoted before their predecessors were removed. It was not seen on a real cluster
until a test wrote the logs by hand.

## Cause

The leader commits the removal, and fails when only the removed member has heard so. That one ends. Another voter fails. The three that are left are a quorum of five, but etcd
goes by the last change that it knows to have committed, so they wait for four of six. No restart helps, since two voters do not answer.

## Fix

A node whose member has no leader already reads the others' logs. If one has committed the very entry, by term and index, that is the last change in its own, it tells its member so,
with the heartbeat that the leader would have sent. No member is started or stopped.

## Test

`RestartTest.ThreeOfFiveElectALeaderThoughOnlyTheSixthKnowsThatItWasRemoved`, and `VoterSearch.FindsThatARemovedVoterMayBeAloneInKnowingOfIt`.

## Cost

Harrow forges one more of Raft's messages. If the removed member ended because a peer turned it away, before it had heard of the commit, no disk shows it, and the ledger waits for a missing voter.

Checked independently of the code: two changes to the search, by reading. Its members used to count as stuck by chance, right after losing a leader, which real ones never do before 30 s.
And a run that had been in N12's state was excused even if it left that state and then stayed down; now it must come back.
