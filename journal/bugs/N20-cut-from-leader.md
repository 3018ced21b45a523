# N20. A sound voter stopped its own member when the leader had lost its link to it

Found by a developer, while fixing or checking other bugs.

## How it showed

It was found by reading the watchdog's rules. If the leader's node and one more then failed, two of five members were left, though only two nodes had been at fault.

## Cause

The member fell behind while three others were prompt, so its watchdog took it for useless.

## Fix

A member that answers, knows of no leader, and cannot reach the leader that the others follow, is not blamed. The manager replaces it, and its successor votes first.

## Test

`LatenessTest.AMemberIsNotBlamedForItsLinkToTheLeader`.

## Cost

In a cluster with no spare node, such a member stays until the link is back.
