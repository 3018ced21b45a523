# N803. `fraction_done` was 1 in a job that had most of its work before it

Found by a tester.

## How it showed

A job had fallen back to whole tensors, and showed 1.0 for all of that plan's time.

## Cause

The figure never goes back, and the first plan had used it up. The same held for a run that a doubt added.

## Fix

If a job has a second plan, the first counts up to 0.9 and the second from there. No job shows more than 0.99 before it is done.

## Test

`FallingBack.TheFirstPlanLeavesAPartOfTheProgressToTheSecond`.

## Cost

A split circuit that needs no second plan jumps from 0.9 to 1. Weighing the plans by their work would have made that a jump from a few percent. `seconds_left` is as before.
