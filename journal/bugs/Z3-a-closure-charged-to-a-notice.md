# Z3. A node of a closed cluster exited with 3

Found by `test_a_closed_cluster_stops_cleanly_and_blames_no_coordinator`. It was never released.

## Cause

A closed cluster commits no progress, so its allocator takes a job's nodes back at any notice, and the job's gangs stay listed. `NoticeCost` took a listed gang without a loan for one that had ended unsaved with its coordinator.
The other suspect, `lost_to_recalls`, cannot grow: it is part of the progress.

## Fix

The backup has the jobs save, and then closes the cluster. No later work can be saved, and the gangs are stopped after 20 s even without a notice. So a listed gang is not counted if the cluster was closed for good from before the notice until the last look.

Excusing every closure would be simpler, and wrong. While the backup is being written it may still fail, and the gangs would then have gone on.

While that backup was being written, a notice to any node also stopped the gangs of all jobs, though only their members counted the loss. So a bystander could cost work and exit with 0.
Now a notice stops only the jobs that its node computes for or coordinates, which are those that it counts.

## Tests

`ClosedCluster.ChargesNoNoticeWithTheGangsThatItStops`, the two after it, and `ClosedCluster.StopsNoGangForTheNoticeOfANodeThatHasNoPartInIt`.
