# N1650. After a slow spell of the whole network, a bad link was left up to two minutes late

Found by an independent test of the core. All links were slow for 30 s, and then only one member's. The job needed 40 to 45 s to leave that member, against 14 s without the spell.
The simulator showed up to 124 s, also after an overload, and over 60 s in 21 cases of 60.

## Cause

The pause after a test of links doubled up to 24 s, and was four times that if the test had found all links slow. That factor even outlasted the gang's recovery.
[N1520](N1520-a-recovering-network-breaks-a-gang.md)'s confirming test adds up to 10 s, and stays.

## Fix

The factor is gone, and the doubled pause runs from a test's start. So a gang that hardly gets on begins a test at least every 24 s.

| seconds until the member is left | before | after |
|---|---|---|
| simulator, 120 spells of 0 to 150 s | 13 to 124 | 13 to 42 |
| real nodes, spells of 20 to 50 s | 26, 40, 43, 45 | 19, 29, 30 |
| real nodes, no spell, one run | 14 | 22 |

## Test

`Standstill.ABadLinkIsLeftInTimeWheneverItFollowsASlowSpell`.

## Cost

A gang that is five times slower than before, or twenty times slower than predicted, on links that are all slow, echoes up to 10 MiB for each member every 24 s, and not every 105 s.
The factor was added for [hosts with 16 computing nodes to a core](../measurements/four-thousand-nodes.md), together with a limit of four, which stays. That cluster was not run again.
