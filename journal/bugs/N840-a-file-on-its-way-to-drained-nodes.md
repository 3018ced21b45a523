# N840. A file on its way was committed on nodes that were safe to stop

Found by a tester.

## How it showed

Two nodes were drained while a result was on its way to them, and were safe to stop at once. The job ended with them as holders. They were stopped, the writer failed, and the result was gone. The same happened to the network of an accepted job.

## Cause

Drained nodes were left out only before a file was sent, and a drain knows only of the copies that the ledger names.

## Fix

The writer reads its holders' marks afterwards, and has the copies of drained ones made elsewhere. A job is accepted, or ended with its result, only on condition that no holder is drained. If one is, the client gets 503 and repeats, or the result is put together anew.
A sum has only the first half: its loss costs time, and the drain would have to begin and end between its storing and its commit, which is a second unless the coordinator is held up.

## Test

`Restoring.AResultLeavesTheNodesThatWereDrainedWhileItWasOnItsWay` and `Restoring.AResultOnANodeThatWasDrainedSinceIsNotCommitted`. Acceptance shares both rules, but has no test of its own.

## Cost

Two more reads of the ledger for each submission, one for each large sum, and three for each large result. A drain of any node that begins within milliseconds of such a commit makes it fail once.
