# 10-G1. A job lost its `gang_size` to a submission that was being planned

Found by an independent test of the speed work, and by CI. No release had it.

**How it showed.** A job with `gang_size=8` ran to its end on two of eight idle nodes, in 121 s and not 32. Another user's submission was being planned when it started, and was refused half a second later.
In CI, `test_networks_distributed_over_a_gang` found that too few of its jobs had sent anything.

**Cause.** A new job [leaves room for submissions](../decisions/the-start-of-a-night.md), and counts on growing later. That rule took no notice of a chosen size. And a gang had no pace until it had finished a step, so it could not grow within a long first one.

**Fix.** A job's shape says whether its user has chosen the size, and such a job leaves no room. A gang has a pace once all its members are under way in a long step.

**Tests.** `Arrivals.AJobWhoseUserHasChosenItsSizeLeavesNoRoom`, and that test of CI. Growing within a long first step has no test of its own.

**A second fault of the same rule.** A job's own planner counted as busy for a moment after the job was accepted, and so was lent last or first by chance. `test_a_member_whose_disk_crawls_is_left_out` failed once on a loaded machine, probably for that. Planners now come last only while some other submission is being planned.
