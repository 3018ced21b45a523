# T1. A test of checkpoints' room failed on a busy machine, with 8 of its 10 members left

Found by the review of `6b9627d`, independently of the code.

## How it showed

`test_a_member_is_not_dropped_for_holding_more_than_its_share_of_a_checkpoint` failed once, with other work beside it.
Nine runs on two busy cores did not repeat it. With twelve spinning processes added, one of two runs lost two members.

## Cause

The log said `node n0: its disk is too slow`, 13 s after the job had begun, though nothing was wrong with that disk. The test holds the job still by stopping its
compute threads, and a node took any stopped thread for one that waits for the disk. After 12 s of that, up to two members are left out. On an idle machine the test is
over by then. On a busy one each save takes seconds, and it is not. Eight other tests hold a job in the same way.

In that run the second member went for another reason: it did not answer a request to join within 4 s, on a core that it shared with some twenty others. That costs only time.

## Fix

In the node, whose reason was false: a stopped thread counts against the disk only if it is inside a call that can wait for one. A thread that is stopped and gets nowhere is still
found hung. The test is unchanged.

## Test

`tests/test_holding.py`, and `HangDetection.WorkThatIsStoppedAmidItsArithmeticIsNotBlamedOnTheDisk`.

## Cost

One more read of `/proc` for a thread that is stopped.

## Another test that failed under load

At a load of 150, `test_steps_between_slow_calls_do_not_keep_a_member_in_its_gang` found two gangs where it expects one, and once saw its job end without a recovery.
Its plan depends on the measured rates. With links of 300 MB/s or more it needs four of the seven nodes, but with 20 MB/s only two. The check then runs beside the answer, and its gang can
finish a lagging range as a duplicate, which is no recovery. The test was wrong to assume one gang, so `tests/test_hangs.py` now gives its cluster a link rate, that of an idle machine. Its jobs, faults and limits are unchanged.

## Three more, with whole test suites running side by side

- The trial `too_few_nodes` reported a gang that "computed for 19 s after checkpoint 2553". That gang went from step 1473 to 2553: another gang had saved the work that their slices share, so nothing was unsaved.
  The checker now counts only steps beyond the checkpoint. Its limit is unchanged, and two made-up histories show both sides.
- `test_a_checkpoint_is_kept_while_three_of_its_holders_are_away` found two resumes from step 0 at its first look. It looks every 50 ms and stops at the first, so both probably came before its fault. It now counts only
  those after the fault, and prints why gangs broke. Why they broke that time is not known: the logs were gone, and four more runs did not repeat it. [N207](N207-held-thread-froze-its-node.md) is the likely cause.
- `test_no_node_exceeds_the_bound_of_a_random_plan` once found two voters at 15.6 MiB, against a bound of 14.7, at a load of 400. On a quiet machine they reach 12.3, and 11.6 at `6b9627d`. It is unchanged.
  That did not repeat with five of the seven nodes on one crowded core. But the runs in which a gang was slow enough to have its links tested peaked about 2 MiB higher, and about 1 MiB since [N261](N261-tests-of-links-crowd-out-calls.md).
  So that is probably a part of the cause. The highest peak was then 13.0 MiB, against a bound of 15.2.

Both replacements were checked independently of the code. A gang that redoes saved work of its own range is still reported, by `only_work_since_the_checkpoint_is_redone`.

The two fault trials and five other tests that had failed earlier beside a compile left no logs, so their causes are not known.

Checked independently of the code: the calls in which held threads stop were sampled for a minute, at a load of 450. A call that does not mean a disk, such as a send, still counts against one, but no thread was in
such calls for more than three samples in a row, and no disk was blamed. The fixture of `tests/test_hangs.py` changes no job, fault or assertion.
