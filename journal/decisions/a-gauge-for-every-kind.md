# A gauge for every kind of job

## The problem

A check without a gauge can repeat the answer's loss ([9-K6](../bugs/9-K6-checks-without-a-gauge.md)). Each kind of job that lacked it had a reason.

Two cures for all kinds at once were reasoned about, and not built. A loud run moves only leaves, and no single leaf moves this value. Three checks in place of one would bring 3% down to 3e-5, but double the time.

## Each kind

| kind | chosen | not chosen |
|---|---|---|
| sweeps | Each end of a bond takes back the draw of the trunk's end before it, and adds its own. Each reading's last end adds none. | A circle over all ends, as in a closed job: a reading has only some of them. |
| quadratic readings | The kernel reads each chunk through a copy of 16 KiB, from which the gauge is taken out. | No gauge on such a cut was built first, but the columns that round alike lie on that cut. Undoing it in place would put them back on one grid. A copy of the whole block needs workspace that a replicated cut lacks. Phases would cancel by themselves, but only in complex sweeps. |
| environments | A run's result is multiplied by each leaf's factors, before a real form is turned back. | Undoing it in each slice would change the bound and the seal of every part. |
| the mirror | A leaf draws under a hash of its indices, taken on the ket's side, so a bra draws as its ket does. | A list of conjugates in the plan. |
| eigenvalues | The bonds within the row. | The bonds between rows too. That is a similarity, which would make a normal row non-normal, and widen its error discs. The basis gives those bonds unrelated numbers anyway. |
| wide | More noise on each total, after it has cancelled: a quarter of a term's, from a draw of its own. | A gauge. That was the first guess, but the last sum would still leave a whole number of last places. Reusing the terms' draw would be cheaper, but is small just when that number is 0. |

The table's first "mirror" was no mirror: a small norm gets none, and nothing asserted that it did. `test_sectors_and_the_mirror_are_really_used` does now.

The indices of a real form's outer products stay without a gauge. Those leaves are loaded as their marginals. The plan lists them, so that the gauge does not depend on the layout.
