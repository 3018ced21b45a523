# N989. Two trials of `make deployment` could not pass

## Slurm

`test_near_its_time_limit_a_job_is_backed_up_and_requeued_and_goes_on` had never passed. It timed out, waiting for a backup.

Its first allocation is slowed by `max-flops` in a configuration file. But `tests/conftest.py` sets `HARROW_MAX_FLOPS`, which Slurm passed on and which overrides a file.
So the job ended after 11 s, and nothing was left to back up. The Slurm script was sound.

The trial passes on none of the tests' own settings. Its job was then backed up, requeued, found at step 1190, and ended rightly, in 66 s.

## systemd

The trial took one founder's name from a host, and waited for its node to exit. Since [V9](V9-founders-name-is-gone.md) a node does without that name.
The trial now demands that, and then takes all names away: the node must exit, and systemd must start it again. Making the trial's Debian also failed if `TMPDIR` was set.
