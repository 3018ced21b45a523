# A speed limit for trials

Many fault tests need a job to last until a fault has struck and been mended. Their jobs were sized for the engine of e27441a8, at about 15 to 30 GFlop/s a node.
Each gain in speed, and each faster processor, then failed some of them. The last was `test_a_member_whose_compute_thread_spins_is_left_out_and_withdraws`: its job
ended rightly without the spinning member, but before any status had shown the new gang.

| option | why not, or why |
|---|---|
| Longer jobs | They fail again at the next gain, and cost a slow machine minutes. |
| Holding the compute threads with ptrace (`tests/holding.py`) | It is exact, and several tests keep it. But a thread has one tracer, and these tests trace the victim themselves. |
| **`--max-flops`**: a member rests until its flops have had their time | A job lasts at least a known time on any processor, and uses less of it. The tests' limits and assertions stay as they were. |

A member rests after each operation and each block, so its peers see an evenly slow node.

The tests of hangs have 15 GFlop/s. All others have 35, which is about what a Xeon of 2021 reaches anyway, so that they meet the same timing on a faster processor.

Their file takes over ten minutes, and for a time they had 25. That was [an easing](../measurements/tests-checked-for-easing.md): with six files side by side on a busy Xeon, the job of `test_members_with_a_hung_thread_are_left_out_until_it_goes_on` had once resumed in 14 s, but had not ended 180 s later.
Its logs were not kept, so a standstill is not excluded. Four further runs on that host all advanced, at only about 6 GFlop/s a member.
