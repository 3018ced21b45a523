# N563. A job whose network or plan was gone blamed one node after another, and gave a false reason

Found by a tester.

## How it showed

After `harrow recover` from an older log, a job that had since ended was running again, but its inputs had been collected. It stayed `paused` for good:
"only 5 nodes are alive, and 5 of those have just failed it; it will go on when there are enough". It kept forming gangs, and made sound nodes suspects, which other jobs heed.

## Cause

A member that could not fetch an input reported that as a trouble of its own.

## Fix

Such a member asks the holders. If each has left the cluster, or answers that it has no good copy, nobody is blamed. The job returns its nodes, and its reason says
that it will go on if a copy comes back, and must otherwise be submitted again. Its coordinator asks the holders every second, and repair looks for copies on other nodes, as before.
The job is not failed, since that would remove its checkpoints and sums, and a disk may yet be mounted again.

A holder that is alive but silent still counts against the member, whose links may be at fault.

## Test

`test_a_job_whose_inputs_are_gone_says_so_and_goes_on_when_a_copy_is_back` fails without the fix. `Restoring.AnInputIsMissingOnlyIf...` and `HoldersAway.AJobWithoutItsInputs...` test its two halves.

## Cost

`Failure` and `Demand` have a field more, in format 6. A new coordinator forms one gang to learn it again.
