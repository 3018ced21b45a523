# Progress and time left

On large nodes `steps_done` stood still for 128 s with nothing wrong, and the time left read 86 s with 264 to go. Steps were counted when
a phase ended, and a phase of a large job takes minutes. And all steps weighed the same, though the first and last rows of a lattice
are thousands of times cheaper than the others.

| option | |
|---|---|
| move the bar by the clock | It would go on moving when the job is stuck. |
| count blocks as they are computed | Computing never waits for the network. On slow links all blocks are done in the first quarter of a phase. |
| follow the gang's first member | A fast member waits for the others for up to half a phase. |
| **count blocks and received messages, half each, and take the members' mean** | It moves whenever anybody computes or receives. |

Each operation carries its predicted seconds in the plan, and only their ratios are used (`plan/work_scale.h`). The job's pace is the
node-seconds that it has spent for the work that it has run, redone work included on both sides. The [earlier rule](python-client.md#time-left)
still gave the plan two thirds of the weight at a tenth of the job, so a prediction that was three times too short misled it for long. Now the plan
has no weight left by then.

**Messages now count for nine tenths.** With half each, a phase on slow links was 55% done after a quarter of its time. Messages keep the pace of the links or of the computing, whichever is
slower. The two sides of a valley count as one phase. [The figures](../measurements/overlap.md#predictions-and-time-left) are with those of the survey, which was the larger fault.

A gang's `current_step` still counts only complete steps. It is what shows that a job has resumed, and that measure should not get easier.
