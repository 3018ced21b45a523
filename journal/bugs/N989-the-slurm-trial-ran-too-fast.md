# N989. The trial of Slurm's requeue never ended

## How it showed

`test_near_its_time_limit_a_job_is_backed_up_and_requeued_and_goes_on` had never passed. It timed out, waiting for a backup.

## Cause

Its first allocation is slowed by `max-flops` in a configuration file. But `tests/conftest.py` sets `HARROW_MAX_FLOPS`, which Slurm passed on and which overrides a file.
So the job ended after 11 s, and nothing was left to back up. The Slurm script was sound.

## Cure

The trial passes on none of the tests' own settings. Its job was then backed up, requeued, found at step 1190, and ended rightly, in 66 s.
