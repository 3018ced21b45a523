# N1012. A full cluster with a half-dead node can settle late (partly open)

Found by running the simulator's full clusters with lasting faults on 1,000 further seeds, 250 to 1,249. Seven broke a rule of that trial. In each, the jobs need more nodes than are left, so some job must wait. No answer is affected.

## Causes and fixes

| seeds | cause | fix |
|---|---|---|
| 778, 945, 1040 | A job took its turn only after five minutes, when it forgot a suspect that would have served. | [N1460](N1460-a-suspect-kept-a-job-from-its-turn.md) |
| 329, 581 | A job with one suspect was lent the others too. It went from one bad node to the next, or kept a slow one, though other jobs could have made way. | Only a job that the sound nodes cannot hold is lent further suspects, or keeps a bad link. |
| 607 | A new job tried a suspect in vain, counted as struck, and preempted an older one for good. | Such a job is on trial. One that is preempted during its trial stays so. |
| 743 | A job whose coordinator was deposed while it made way was not owed a resume. | It is. |
| 430, 2414 | A coordinator that lost two nodes took them for innocent, and blamed itself. So did each successor, until the job suspected every node and had no sound ones to wait for. | One that has inherited two suspects passes all on. |

A preempted job was also handed the very node that had just failed its preemptor. It now leaves a quarantined node alone while another job excludes it.
And a job that kept losing one node moved its coordinator every 12 s, and accused each. A successor that loses the same node now stays for five minutes.

## What is left

Four of seeds 0 to 3,999 still break the rule that jobs come to rest: 969, 1554, 2719 and 3466. The first two were traced. A job whose trials had long failed tries a suspect again, and stops the last job in the order for that.
The trial fails, and a third job that was waiting gets the freed nodes until the stopped one is due again.

[N1460](N1460-a-suspect-kept-a-job-from-its-turn.md) needs those trials, since nothing else shows that a fault has passed. A cure would need a test of a suspect that takes no sound nodes.

In seeds 2719 and 3466, a job tries both bad nodes about every 45 s. It takes sound nodes from another job only after five minutes, probably when its own suspicions lapse.

For seed 430 it did not help to stop counting a lost coordinator as a failure of a job on trial.

## Cost

A job for which only a node with a slow link is left waits for its turn, where it used to crawl. A new job whose trial has failed says that it has made way.

## Tests

`Simulation.FullClustersSettleThoughBlameFallsOnSoundNodes` has the nine seeds. `Simulation.ButSomeFullClustersSettleLate` expects each of the other four to fail.
