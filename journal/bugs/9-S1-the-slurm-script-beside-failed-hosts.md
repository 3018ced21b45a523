# The Slurm script made no backup, or gave up, beside failed hosts

Fixed. Four bugs, found by an independent test of the script at `37f04efe`, with the stand-ins of `tests/slurm/mock.py`. None deleted data. But without a backup the requeued job stops for an operator, and scratch disks may not outlast it.

| how it showed | cause | fix |
|---|---|---|
| Two hosts failed and were replaced. Later a voter's host failed, and the job was preempted. No backup was made. | The script recovers the ledger only if at most two tasks are missing, and counted those that the cluster had long done without. | It also recovers if `harrow recover`, without consent, says that the log has every confirmed change. The backup itself finds any missing file. |
| One idle host was shut down in the ordinary way. The script ended the command and the allocation, and no gang saved. | Any task's SIGTERM was taken for Slurm's notice. | It is a notice once half of the hosts have had it, or no other task says for four seconds that it was spared. |
| The first rack failed, with the script's host. The task that took over made no backup, though the cluster served. | It knew only the first five addresses, which were all in that rack. | It asks its own node first. |
| Two of five hosts failed, and the job was preempted. The backup was refused. | The script's recovery left three voters, and a ledger takes the backup's writes only with four. | One task then starts an empty fourth node. |

Asking the other tasks costs six seconds of a `GraceTime`, so at first only the half counted. An independent test of the fix then showed a notice that was missed after six of eleven hosts had failed, which the old script had seen. Now both count.

## What is left

A next allocation that goes on from the nodes' folders still counts hosts that failed long ago as missing. It then stops, and says how to go on. Nothing is deleted. The cure is to start the nodes and let the cluster judge, but that must not replace the list of the folders before the files are known to be there. `test_an_allocation_goes_on_from_the_folders_though_three_hosts_had_been_replaced` is expected to fail.

## Tests

In `tests/slurm/test_script.py`: `test_and_though_more_have_failed_if_three_voters_are_left`, `test_a_host_that_shuts_down_does_not_end_the_allocation`, `test_a_notice_is_seen_though_most_hosts_have_failed`, `test_a_task_that_takes_over_needs_none_of_the_first_five_hosts`, `test_and_though_only_three_hosts_are_left`. They were not tried on a real Slurm.

## Cost

Each task reads one more note a second.
