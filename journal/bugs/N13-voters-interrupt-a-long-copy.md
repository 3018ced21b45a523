# N13. A restart that had to copy a log for over 3 s never ended

Found by a developer, while fixing or checking other bugs.

## How it showed

Two voters were away while 70 MiB were written, and after a power cut a third came back with an old disk. All five nodes answered, and the ledger was still down after 180 s.
A run of random power cuts and rollbacks on real processes met it too, in its sixth round.

## Cause

The fix of [V6](V6-restart-chooses-an-unreachable-voter.md) lets the next voter take up a restart after 3 s. It did so in the middle of the copy, which voided the first one's ballot.
The first took it back at once, and each copy began again from the commit mark. Every 128 KiB also reread both logs, so a few megabytes sufficed on a busy host.

## Fix

A node says in its report that it is carrying out a restart, and meanwhile no other begins one. Each of its calls has a time limit. Entries are read and appended 2 MiB at a time.

## Test

`RestartTest.ACopyThatOutlastsAConvenersTurnIsNotInterrupted`.

## Cost

One more field in a voter's report, and a few megabytes of memory on two nodes during a copy.
