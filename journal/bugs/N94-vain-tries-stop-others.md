# N94. A job that failed again and again kept another from ever ending

Found by a developer, while fixing or checking other bugs.

## How it showed

In the simulator, a job needed all six nodes, of which one was cut off from the others. Each time it tried again, a job that could not save was stopped for it and lost all its work. That job's 200 s of work were not done after 1,500 s.

## Cause

A struck job's recall has a fixed deadline of 15 s, and every new try counted as a struck job's.

## Fix

A job that loses its nodes again over 60 s after it was first held up is no longer urgent (`Applicant::urgent`). It goes on trying, but others have their usual stint, and the deadline that grows with each loss.
A job that has rested counts as held up until it saves work.

## Test

`FullCluster.AJobThatTriesInVainDoesNotKeepAnotherFromEnding`, which fails without the fix.

## Cost

Once such a job's fault is mended, it waits for the others' stints and checkpoints, which can take over 60 s where those are large or cannot be saved. The rule at first compared two nodes' clocks: see [N184](N184-drains-and-planning-as-failures.md).

Checked independently of the code: 2,000 simulated full clusters with one or two lasting faults. What they showed is in [N95](N95-half-dead-node-handed-round.md) and [N183](N183-slow-ways-off-a-half-dead-node.md).
