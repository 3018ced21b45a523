# K8. After a recovery, Python did not find new jobs by their ids

Fixed. Found by an independent test of `harrow recover` at `37f04efe`.

## How it showed

`client.job(id)` raised `NotFound` for a job that was submitted after a recovery, and in every cluster into which that one's backup was restored. A job could also be given another's id as its name, and the id then fetched its value.

## Cause

An id begins with a clock of eleven digits, which starts at `200…`. A recovery moves it to its era, which today gives `55a…`. The client, the command and the check of names all took `j2` and 18 digits for the form of an id. The command had a second rule that hid this, for "ids of earlier releases"; no released format has such ids.

## Fix

An id is `j` and 19 hexadecimal digits, in all three places. Ids that were issued are unchanged. The command's second rule is gone.

A text of that form is never tried as a name, even if no job has that id. Otherwise a deleted job's id could fetch a job that format 9 had let someone name after it. Such a job is still listed, and is found by its own id.

Python clients of format 9 keep the bug, since the rule is in them.

## Tests

`Submission.NoNameHasTheFormOfAnIdOfAnyEra`, `test_every_kind_of_call_is_picked_up_in_the_next_cluster`, and the end of `test_recover_rebuilds_all_that_was_confirmed_after_the_five_voters_are_destroyed`.

## Cost

Names such as `j` and 19 hexadecimal digits are refused.
