# S11. A wide job was passed without limit

Found by the review of `6b9627d`, independently of the code.

## How it showed

A later job started beside a long one while a wide job waited. When the long one was cancelled, the wide job went on waiting, for the whole life of the later one.

## Cause

Only jobs that started after the wide one was *due*, 10 to 120 s after its acceptance, counted as having passed it.

## Fix

Every job that came later and started while it waited counts, unless it has a higher priority or its owner had the next turn. After two minutes those make way, as before.

## Test

`Allocate.AJobThatPassedAWideOneBeforeThatWasDueMakesWayForItToo`.

## Cost

A job that went first for being shorter can now be stopped, once, if an earlier one has waited two minutes and only it is in the way.
