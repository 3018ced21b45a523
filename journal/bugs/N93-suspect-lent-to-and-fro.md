# N93. A sound job was regrouped every two seconds while another waited beside a half-dead node

Found by a developer, while fixing or checking other bugs.

## How it showed

In the simulator, one node of twelve dropped large packets. A job that did not use it formed 232 gangs in 450 s.

## Cause

A waiting job's suspect is no room for it while that is idle, but counts once it is lent. Another job grew onto it. The waiting job was then admitted, and the surplus recalled. With the suspect idle again it was not admitted, and the surplus was lent again.

## Fix

No job grows onto a node that a waiting job shuns, if that job shuns no more than can be faulty (`Capacity::shunned_by_waiting`).

## Test

`Allocate.TheSuspectOfAWaitingJobIsNotLentToAndFro`, which fails without the fix. The case that first showed it formed 11 gangs in 270 s.

## Cost

Up to two nodes stay idle for each job that waits. Each time that job tries its suspect again, others still give back their surplus.
