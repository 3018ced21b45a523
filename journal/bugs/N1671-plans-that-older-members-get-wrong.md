# N1671. An upgraded node made plans that older members get wrong

Found by going through the engine's fixes since format 7, for [N1430](N1430-what-older-nodes-add-up.md).

## Cause

Only the mirror was kept from older nodes, and not always.

| in the plan | what a node of format 7 makes of it | while the cluster has one |
|---|---|---|
| Checked samples in lanes | A wrong `bounded` number ([A2](A2-rules-of-accuracy-three-times.md)), or too low an estimate ([N1003](N1003-tiny-samples-estimates-too-low.md)). | They run one by one. |
| A turned first check | It samples its care ([A3](A3-probe-misses-sampled-care.md)). | The check is not turned, as with `verify=True`. |
| The mirror, if nothing else fits | A false `Inexact` ([A11](A11-mirror-let-rounding-grow.md)). An unchecked job was refused. | The plan has a seed, so older nodes refuse it. |

An older node that adds up, under an older coordinator, can still raise the false alarm of [N1202](N1202-false-alarm-for-environments-in-a-diagonal-gauge.md), or name the wrong cause of a true one ([B6](B6-underflow-called-a-zero-norm.md)). Neither gives a wrong number.

## Tests

`PrepareJob.OlderNodesGet*` and `OlderMirrors.BesideOlderNodesOnlyAJobThatNeedsTheMirrorGetsIt`.

## Cost

100,000 rings of eight matrices of 2 x 2 took 77 s during the upgrade and 1.3 s after it, on four busy cores. Keeping the lanes for leaves of a narrow span would have spared that, but left N1003.

A job that needs the mirror tries older nodes in vain, and is paused until enough are upgraded. It stays so if the upgrade is taken back. Two such jobs can have up to two older nodes quarantined.
