# 9-Q4. The sums of a dropped plan filled the disks

Found by an independent test of the operator's tools.

**How it showed.** A sliced job on tight disks went on in wide numbers, and never ended: the files of its first plan's sums took the room of the second's.

**Cause.** No file of an unfinished job was garbage.

**Fix.** The transaction that drops a plan's sums lists their files. A node's collector removes its copies of those that no record names any more.
To remove every old file that no record names would need no list. But a sum or a result that is stored and not yet committed looks the same, for as long as the ledger is out of reach.

**Test.** `test_the_sums_of_a_plan_that_cannot_give_the_answer_make_room_for_the_next`.

**Cost.** Up to 10 bytes in the ledger for each large sum, and one more glance at it in a collector's round. A dropped plan's leaves still stay until the job ends.
