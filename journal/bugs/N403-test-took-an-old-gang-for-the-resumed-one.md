# N403. A test took a gang from before its fault for the one that had resumed

Found by a developer, while fixing or checking other bugs.

## How it showed
`test_once_other_hosts_have_joined_the_first_can_be_lost_with_all_its_nodes` failed once on two cores: the gang that had resumed was that of range 1, the check, and not of range 0.

## Cause
The test. After the first host is killed, the job's status lists the old gangs until there is a new coordinator, for 12 s or so. If the check's gang had broken and resumed before the kill, the test took that one.
With one of its members paused for 7 s beforehand, the status was just so, and range 0 then resumed from its last checkpoint as it should. In six runs without that pause it did so too. The failed run's logs were not kept.

## Fix
The test leaves out the gangs that were listed before the kill. It asks the same of the first one after it.

## Test
That test.

## Cost
None.
