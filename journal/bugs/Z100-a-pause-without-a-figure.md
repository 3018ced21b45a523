# Z100. A pause gave no figure

Found while rehearsing [the closing soak](../measurements/the-closing-soak-of-format-9.md). For 2 s after a change of plan, a job was paused with "it has stopped for the moment, and will go on by itself".
The checker asks every pause for its figures, and reported it.

The job lacked nothing, so the checker could have excused it. The reason now names the nodes that the job needs instead, and the check is unchanged.

The test is `Allocate.AJobThatRestsForAChangeOfPlanSaysHowManyNodesItNeeds`.
