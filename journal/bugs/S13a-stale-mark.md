# S13a. A pause of etcd's leader left a mark in the ledger, and that node's drain never ended

Found by the review of `6b9627d`, independently of the code.

## How it showed

After a pause of 3.5 s during submissions, `harrow drain` said "it is accepting a job" for ever, and that job's files were never collected.

## Cause

A mark was removed by one write, whose failure was ignored. If setting it went unconfirmed, it was not removed at all, though the write might still arrive. The marks of planning nodes had the same fault.

## Fix

`Marks` repeats a removal until the ledger confirms it, and also removes a mark whose setting is in doubt. Each removal advances a fence that each setting names, so a late setting cannot follow its removal.

## Test

`MarksTest.ARemovalThatWasLostIsRepeated` and `MarksTest.ASettingThatArrivesAfterItsRemovalHasNoEffect`.

## Cost

One more key for each node that has taken a submission, `jobs/marks/NODE`.
