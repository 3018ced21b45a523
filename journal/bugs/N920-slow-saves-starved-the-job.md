# N920. Slow saves starved the job that they saved

Found by a whole run of the tests, at `1414345`.

## How it showed

The trial `a_little_of_everything` failed: a job was 99% done, and advancing, when the 300 s at the trial's end were over. Each of its saves took 2 to 5 s, with an interval of 0.7 s.

## Cause

The interval runs from the start of a save, and saving goes before computing. So once a save outlasted the interval, the gang saved without a break, and computed only with what was left.
That was always so, but the job has less to spare since its check is in doubles ([N51](N51-hidden-bias-of-short-sums.md)), and since each read of the ledger asks three voters. In a profile of that trial etcd had 36% of its three cores, and computing 28%.

## Fix

A save that took over half a second is followed by a rest three times as long. The rest is at most an eighth of the gang's time at its range, and ends 7 s after the save began. The trial is unchanged.

That job alone, on seven nodes and three cores, while its status is polled as in the trial; one run each:

| seconds | `6b9627d` | before | after |
|---|---|---|---|
| no other load | | 165 | 116 |
| two busy loops on those cores | 197 | 338 | 232 |
| three | | | 393 |

So a host that is busy enough will still fail the trial. Other settings of Go's threads and collector were tried, and saved at most a fifth of etcd's time; they were not kept.

A tester then found that a slow save delayed the first one of the next range too, so that a gang with short ranges saved no more. A range's first save now has no rest before it.

At first saves of 7 s or more got no rest at all, and in a soak a job whose saves took 9 to 20 s finished no step for 84 s. Now two slow saves in a row are followed by a quarter of the quicker one's time, within the same eighth.
One save that a failure has held up so delays the next by next to nothing. That soak was not repeated, and the job was also regrouped three times, so this may not be the whole cure.

## Test

`SavingPace` has the rule, and the trial is the test on real processes. The trial fails without the fix only on a busy host.

## Cost

With a short `--checkpoint-seconds` and slow saves, a failure can cost up to 5 s more work, or a quarter of a save's time. The first member's own time decides. The default interval is at least 10 s, and is not affected.
