# The soak against known bugs

Random faults had found none of the bugs of `92f3e52a`. The soak now has the kinds of job and fault behind them, and **reports five of them on that release, and none on the mended program**.

Each run had one cluster on five cores of a machine whose load was 80 to 390, with `HARROW_PROGRAM` and the Python package of the commit that it tried:

    python -m tests.faults.soak --clusters 1 --cores 5 --seed 100011 --varied all --episodes \
      backup_on_full_disks exchange:notice_to_all backup_during_an_upgrade result_holder:notice_to_three

    python -m tests.faults.soak --clusters 1 --cores 5 --seed 100012 --varied none --clients samples instant --episodes \
      backup_on_full_disks exchange:notice_to_all exchange:notice_to_all wipes_during_a_save \
      result_holder:notice_to_three result_holder:notice_to_three result_holder:notice_to_three recovery_during_an_upgrade

| bug | seed | check | on `92f3e52a` | on `f8aa82b5` |
|---|---|---|---|---|
| [A1](../bugs/A1-imaginary-weights-in-the-mirror.md) | 100011 | `answers_are_right` | Weighted fermions are off by 0.9% and 0.8%. | passes |
| [A11](../bugs/A11-mirror-let-rounding-grow.md) | 100011 | `results_are_whole_and_final`, `errors_are_bounded_or_measured` | The skewed norm is inexact, and off by 6e10. | passes |
| [D8](../bugs/D8-good-backup-could-not-be-restored.md) | 100011 | `commands_succeed` | The restore refuses the backup's format. | passes |
| [A2](../bugs/A2-rules-of-accuracy-three-times.md) | 100012 | `each_sample_is_right_or_says_so` | Cold samples are off by 100%, and not marked. | passes |
| [D3](../bugs/D3-notice-to-three-of-seven.md) | 100012 | `the_cluster_repairs_itself` | Three voters exit with 0, and the ledger goes with their disks. That ended the run. | passes |

## What it did not catch

- **D6.** In three stops of all nodes, every gang that was seen again had saved. The soak saves every 0.7 s, so a save is nearly always under way.
- **D7.** In two tries, no gang that had failed to save was seen again after the backup. Most jobs of the soak last only seconds.
- **D10.** One try on the release showed nothing. The cause was not traced.
- **H2** was not reached, since D3 had ended the run.
- **D4** needs three nodes that do not vote, and the soak has two. **H1** did not show among the instant jobs.

## Two false reports

On `f8aa82b5` both runs went on into further episodes, and each made one report that was the checker's own mistake.

| seed | report | cause | now |
|---|---|---|---|
| 100011 | A result kept two copies, in *wipes_during_a_save*. | The third was on the node with the slow link, which the driver did not look at. | A node that is only slow counts as a holder and a voter, in that episode alone. |
| 100012 | A job lost its checkpoint beside two full disks. | It had saved as it was paused, before three disks were destroyed. The checker dated the checkpoint from the gang that later failed to read it. | A checkpoint from which no gang ever stepped is dated from the gang before. Two failures still excuse nothing. |

A first version of the cold samples passed on the release too. Each job's factor was complex, and a job with signs is never `bounded`.

## Random episodes

These had the same five cores, and two nodes a host.

| seed | program | options | faults | jobs | reports |
|---|---|---|---|---|---|
| 100001 | `f8aa82b5` | `--varied all --seconds 600`, before the new episodes | 26 | 363 | None |
| 100021 | `8703c759` | `--varied all --seconds 900` | 29 | 687 | Three |
| 100022 | `8a92cb08` | `--varied none --clients instant --seconds 840` | 51 | 446 | One of each of the last two kinds below. The present rules report none. |

| report of 100021 | cause | now |
|---|---|---|
| A run of 8 s had no checkpoint. | It ended 6.8 s into its first save, on cores that ran other tests too. | It stands, as [the gap](../../docs/failure-model.md#known-gaps) of rare checkpoints. |
| `recover` exited with 1, though nothing was lost. | Under eight nodes it now [always doubts](../bugs/N1283-what-only-the-voters-confirmed.md). | The checker allows that one doubt, and only under eight nodes. |
| A notice set a job back from step 171 to 163. | The gang stopped on the save that was under way, which had taken 3.3 s. The coordinator means to do that, and the promise is that the gang saves. | The new rule asked for too much. It now demands a save that was committed after the last sight before the notice. Its first form had reported the same on the release, which looked like D6 until the logs were read. |
