# When a gang that is saving may be stopped

## The problem

A gang that is recalled saves, and then gives its nodes up. Some gangs can never save, so the wait needs an end. That end was a limit of about 15 s, and [it cut real saves short](../bugs/9-M7-a-saving-gang-was-stopped.md), which take 30 to 90 s.

## Telling a slow save from none

| option | verdict |
|---|---|
| A longer limit, or one from the measured cost of a save. | Not built. The limit had the measured cost already. A job's first save has none, and the block in hand can take any time. |
| Count the bytes that members have sent. | Not built. It says nothing during the block in hand. The store already fails a save that stands still, and the monitor breaks a gang that does. |
| Infer it from the gang's steps: one that completes a step without saving is passing places by. | Not built. Rank 0 reports a step before the gang has agreed to save there, and that agreement waits for the slowest member. It would have needed one more timeout. |
| **Members say `kUnderWay`, `kReady` or `kUnable`, and the coordinator counts tries that fail.** | Chosen. It has no duration in it. |

`kReady` is a promise to try at the next place. That was not true of a gang between two marked places with a wide tensor, which could compute on for minutes. So a gang that is waited for now tries those places too.
Two tries in vain end the promise, and not one, since the first try beside a full disk always fails.

## The exception for a struck job

| option | verdict |
|---|---|
| Put a deadline in the loan. | Not built. The coordinator would compare it with another machine's clock. |
| Send `kStruckJob` only at the deadline. | Not built. A gang that cannot save would hold a struck job for 42 s, and not 15. |
| **A flag in the loan, which the allocator sets at the deadline.** | Chosen. An allocator of format 9 never sets it, which errs towards keeping work. |

The predicted resume includes 15 s for noticing a failure, the worst case. So a small job waits 42 s from the time at which it lost its nodes. After a pause for want of nodes, the time runs from their return.

A job with several gangs is spared as a whole while any of its nodes is leaving, since the allocator does not know which nodes form a gang.
