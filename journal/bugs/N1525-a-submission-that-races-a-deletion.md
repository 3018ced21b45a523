# N1525. A new network was taken for the job whose deletion freed its key

Found by an independent test of the core. Of 60 submissions within 5 ms of the deletion of their key's job, 36 got 404 for that job, and so did their repeats.

## Cause

`Acceptance::repeat` skipped its comparison if the job's fingerprints had gone since its key was read, and then bound the new call to the deleted job for good.

## Fix

Unless this very call made or found that job, the submission begins again.

A repeat of the *same* request can still get 404, if its job is deleted between the comparison and the reply. That answer is true: the request was that job's, and a 200 would be followed by the same 404. Beginning again there could make a deleted job anew.

## Test

`test_another_network_that_races_the_deletion_of_its_keys_job_is_not_taken_for_it`.

## Cost

None.
