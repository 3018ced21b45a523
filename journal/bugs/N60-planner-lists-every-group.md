# N60. Pricing a huge multiply took gigabytes

Found by a developer, while fixing or checking other bugs.

## How it showed
Among 9,000 random inputs of the planner's fuzz target, two asked for the environments of a network far beyond their cluster, and took many seconds
to be refused. One of them held over 500 MB.

## Cause
The cost model listed all the groups of a member's result blocks, to look at the first. There can be billions.

## Fix
It asks for the first alone. The same runs showed that a layout went on after its deadline although its widest tensor outweighed the whole gang. It now gives up then.
Where a fit is still possible it goes on, so that a busy host refuses no valid job.

## Test
`MakePlan.RefusesAMultiplyOfBillionsOfBlocksInLittleMemory`. Another 12,800 random inputs, each held to 60 MB, then showed nothing.

## Cost
After the deadline, the number of nodes that a refusal suggests may be higher than need be.
