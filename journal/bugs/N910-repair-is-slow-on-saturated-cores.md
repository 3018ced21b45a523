# N910. On saturated processors, repair can take over 120 s

Since mended: see [F9](F9-failures-outran-repair.md). The rest is as it was written then.

Found by a tester.

## How it showed

Nine nodes shared three cores. After 40 submissions, a drain and two bad disks, a queued job's files had two copies at 133 s, and all were whole at 155 s. In the same run a drain still had 14 copies to move after 120 s. An earlier run had shown the same for sums. Nothing was lost.

## Cause

Probably that one node repairs the files one at a time, each in several steps that all wait for a processor.

## Why it is open

No fix has been tried. Repairs would have to run side by side, but each reads and changes what the repairer knows of failed files, silent holders and suspects, and may end its office. That is no small change, and where processors are what is lacking it may gain little.
After a restart, the lost copies also share the repairer's time with its search for wiped disks and its check of the restarted nodes' files, in turns of 10 s.

## Test

`Care.ARepairThatHasToWaitHoldsUpNoOther` is expected to fail. It shows that the waits add up. The 120 s were passed only under that load, and not in three attempts to repeat it.
