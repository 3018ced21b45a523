# N910. On saturated processors, repair can take over 120 s (open)

Found by a tester.

## How it showed

Nine nodes shared three cores. After 40 submissions, a drain and two bad disks, a queued job's files had two copies at 133 s, and all were whole at 155 s. In the same run a drain still had 14 copies to move after 120 s. An earlier run had shown the same for sums. Nothing was lost.

## Cause

Probably that one node repairs the files one at a time, each in several steps that all wait for a processor.

## Why it is open

No fix has been tried. It showed only under that load, and not in three attempts to repeat it, so no test shows it.
