# N123. A leader whose member missed a probe now and then never found a silent voter

Found by a developer, while fixing or checking other bugs.

## How it showed

The leader's etcd was paused for 5 s after every 6 s, with an election timeout longer than that. A paused voter was not found.

## Cause

One probe of its own member that timed out ended the membership manager. The next began with fresh clocks, so the 8 s for a silent voter and the 20 s for one that cannot be audited never ran out.

## Fix

The manager ends only when its member has ended, follows another, or leads in another term.

## Test

`ReplacementTest.ASilentVoterIsFoundThoughTheLeadersMemberKeepsMissingProbes`.

## Cost

None.
