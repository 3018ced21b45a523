# Jobs that end together

Idle nodes go in one step to the jobs that would end last, where no owner's share is worth more. [Scheduling](../../docs/scheduling.md#who-runs) has the rules.
