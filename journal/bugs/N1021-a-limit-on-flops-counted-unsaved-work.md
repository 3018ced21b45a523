# N1021. A test's limit on flops could fail a sound run

`test_a_kill_changes_no_tiny_sample_and_repeats_none_that_was_saved` allowed 1.7 times the flops of an undisturbed job, and once saw 1.66. Two further runs gave 1.34 and 1.32.

Its job has 14 ranges on seven nodes. If the victim is the coordinator, all seven ranges under way can be lost, which alone makes 1.5. Each duplicate of a laggard adds up to 0.07.
So the limit was no promise of the system. Nor did it test its name: one saved range that ran again would also have added only 0.07.

The test now notes every range and epoch that a status shows after the kill. None of the ranges that were saved may be among them, and every sample must have one run.
The flops must be explained by the repeated attempts that were seen, with two to spare. The first rule was checked independently, and found stricter for saved work; that check asked for the other two.
