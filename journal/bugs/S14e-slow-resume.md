# S14e. A job whose checkpoint is too large for its hardware cannot resume in 60 s (open)

Found by the review of `6b9627d`, independently of the code.

## How it showed

With 4 GiB a node, [the first step after a loss came at 63 s](../measurements/overlap.md). A plan that cannot resume in time gets only a warning.

## Cause

The hardware. In that run the gang had read its checkpoint after 20 s. Its first step then had to exchange 14 GB for each member, which links of 340 MB/s take 41 s to carry.
A checkpoint of 512 GiB on 16 nodes is 34 GB for each, which disks of 0.2 GB/s take 172 s to read.

## Fix

No schedule can do better than those figures. A job's smallest gang is already raised until it resumes in time, if the cluster has the nodes. Refusing the job would leave its user with no answer at all.

The prediction allows 15 s for noticing a failure. A link that is bad but not cut, or a coordinator that cannot commit, takes 15 to 30 s to find. So a job that is predicted to resume in over 45 s can be late after those.

A gang that stalled was broken just before its test of links had an answer, so a second gang had to meet the same link. The first test is now waited for. These are the seconds from the fault until a gang of four gets on again, in 32 simulated clusters, as median and worst:

| | a link drops large messages | all of a node's do | a node's links trickle |
|---|---|---|---|
| before | 21, 22 | 22, 26 | 17, 20 |
| **the test is waited for** | 14, 17 | 15, 25 | 17, 20 |
| and begins once all have waited 3 s | 12, 13 | 13, 26 | 17, 20 |

The last was not kept, since it would test every gang on a slow network more often, to gain 2 s. A trickle takes two tries and the witnesses' to tell from a slow network, and a coordinator that cannot commit is given 20 s, so 15 s is still not met.

## Test

`test_every_job_that_fits_resumes_within_a_minute`, and for the bad link `Standstill.ABadLinkIsNotYetLeftAsSoonAsPlansAssume`. Both are expected to fail. `Standstill.ALinkThatDropsLargeMessagesBreaksOnlyOneGang` has what was gained.

## Cost

A stalled gang whose test gets no answer is broken up to 15 s later.

Checked independently of the code: 14 GB at 340 MB/s is 41 s, and 34.4 GB at 0.2 GB/s is 172 s; that plan's checkpoint is 512 GiB. The run of 63 s needed 10 s to read and 41 s to exchange, which leaves 9 s for
noticing the loss and forming a gang, less than a lease. Both come over the same links, so overlapping them would gain little. A checkpoint after that exchange would have all those bytes to read. The job was computing again after 20 s.
