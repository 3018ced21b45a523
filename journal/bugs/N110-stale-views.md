# N110. After two damaged voters had been replaced, no job ran, and a node that served was not listed

Found by a developer, while fixing or checking other bugs.

## How it showed

Bits were flipped in two voters' databases during a power cut. Both were replaced within 10 s. But for two minutes, until all nodes were restarted, queued jobs waited on an idle cluster, and one node was not listed as alive.
Nothing was lost. It was seen once in about 25 such power cuts, on a host whose load average was about 1,400.

## Cause

Inferred from the code, not shown in that run. No witness confirms a watch or a registration. A view of the live nodes that follows a damaged member, or starts from its revision, may miss changes, and was read afresh only after ten minutes.
A node whose registration only a damaged member holds renewed its lease, and never looked for its key.

## Fix

The view is read afresh every 30 s. Every 30 s a node reads its own registration, with a witness, and ends its lease if that is missing. It then registers again.

## Test

`ReplacementTest.WhatADamagedMemberMadeNodesBelieveDoesNotLast`. The original fault was not repeated.

## Cost

One witnessed read for each node every 30 s. One scan of the live nodes every 30 s for each of the allocator, the repairer and the membership manager.

## What was ruled out

Taking the lower of the two members' revisions for a read. A witness that skips writes would then make the rest of a scan stale.
