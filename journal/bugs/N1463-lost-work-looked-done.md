# N1463. A job that had lost its work was taken to be nearly done

Read in the code, and shown in the simulator: a job lost its checkpoints 3 s before its end, and a job of 1 s then had to wait for it.

**Cause.** The remaining work that a coordinator tells the allocator could only fall, and a job that is about to end is not preempted.

**Fix.** It also rises, but not while a checkpoint is yet to be read, whose work the tally leaves out.

**Test.** `Sharing.AJobThatHasLostItsWorkIsNotTakenToBeNearlyDone`.

**Cost.** None.
