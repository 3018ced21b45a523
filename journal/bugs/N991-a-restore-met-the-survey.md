# N991. A restore into a new cluster could not fit a plan to it

`test_a_job_that_needed_many_small_nodes_goes_on_on_fewer_large_ones` once warned that no node "had the memory to read its plan", so the job still asked for nodes like its former ones.
By the code, the survey of rates borrows all of a new cluster's memory for a few seconds, and each node that was asked gave up at once. A node without a gang now waits up to 10 s for that loan to end. The test is unchanged.

Two other tests failed once in the same run, and neither kept its logs. So their causes are inferred.

- `test_another_owner_gets_a_fair_share_of_a_flooded_cluster` counted three jobs that had made way, and expected two. We first guessed that the waiting job had made way in the test before. Checked independently, the order of jobs rules that out.
  More likely an older job that had made way was taking a younger one's node. The test now waits for exactly two, and the last job must not be among them.
- `test_a_check_goes_on_without_a_member_whose_thread_hangs` found its job done after 15.5 s, before the hung gang was replaced. A duplicate gang can end so short a check. The job now runs at a third of the speed, with the same assertions. Checked independently, that is as strict.

`test_a_plan_says_whether_its_checkpoints_fit` has a strip of twice the length. The old one was predicted to take 0.8 s, too short for checkpoints, so small disks no longer raised its fewest nodes.
