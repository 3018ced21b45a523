# N1222. A plan that ran in process was never checked

Found by reading the code. No wrong plan is known.

## Cause

`check_plan` ran only when a plan was decoded. Without a cluster, and in an instant job, the final plan is never encoded. A mistake of the planner could there have given a number where a member refuses the plan.

## Fix

`run_embedded` checks its plan first.

## Test and cost

`APlanThatBreaksARuleIsNotRunInProcess`. Together with N1220, a call on 3 tiny tensors went from 0.41 to 0.45 ms, and one on 100 from 1.3 to 1.6 ms.
