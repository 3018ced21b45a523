# D9. Samples were not saved, however long their task ran

Found by an independent test of serving. 100,000 cold spin glasses were predicted at 0.5 s, and took nine minutes on one node. A kill sent them back to step 0.
Other users' tiny jobs waited 16, 43 and 95 s for a save that could not come.

## Cause

A task of whole samples took no checkpoints, since its length was chosen from the prediction. But a sample that underflows leaves the lanes for an executor, and takes a thousand times as long.

## Fix

`SampleRunner` asks its supervisor for a checkpoint after every sample or batch, as an executor does after an operation. Its threads then pause, and it saves all finished records, with gaps where samples are still open.
So the interval, preemption, SIGTERM and backups work as for any task. A batch in lanes is now short on one thread too.

Rejected: a better prediction, which the next kind of slow sample would defeat; and saving only the samples before the first open one, which loses the batches of all other threads.

## Tests

`tests/test_long_tasks_of_samples.py` kills a node, or tells it to stop. `sample_runner.test.cc` resumes from every checkpoint, and from damaged ones.

## Cost and limits

Each checkpoint copies the task's finished records once more. No sample is saved half done; each is predicted at 4 s at most. A task is not split, so such a job still uses fewer nodes than it could.
These checkpoints begin once the cluster's format is 8, since an older node could not resume from one.
