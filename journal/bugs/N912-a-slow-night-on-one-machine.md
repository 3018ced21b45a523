# N912. On one machine the small night took several times as long

Found by timing the fixes. Since mended: see [F15](F15-a-gang-broke-with-no-fault.md).

## How it showed

Of three nights at `39707e5`, one took 207 s and two had not ended after 280 s. `6b9627d` took 74 and 78 s there, and once had not ended either. The processors were busy throughout. On another machine four nights with the same seed took 70 to 91 s. See [the figures](../measurements/what-the-fixes-cost.md).

The timing was repeated with `417d3d6`. None of its three nights had ended after 150 s, with 34, 35 and 34 of 40 jobs done, all rightly. `6b9627d` took 67 and 70 s, and once, on a busy host, had not ended. So on that machine the fixes have slowed the night.

## Cause

The logs of a third timing, at `c831784`, show it. The night's largest job has a gang of up to 456 nodes, whose run takes about as long as the checkpoint interval of 30 s. If it ends sooner, nothing is saved. Otherwise hundreds of nodes write their shards to the host's one disk, at up to 1.4 GB/s.
That disk is also etcd's. The ledger then times out, nodes find themselves hung on the disk, and the gang breaks before its checkpoint counts.

`6b9627d` did the same in one of three runs, and the new code in two of three. It probably passes the 30 s more often because its check is in doubles ([N51](N51-hidden-bias-of-short-sums.md)). More free disk alone did not bring it on.

## Why it stayed open

It takes hundreds of nodes and all the voters on one disk. No fix was tried: giving up those checkpoints would break a promise, and the nodes are right to report a disk that does not answer. No test shows it, since it takes a whole machine, and then shows only in some runs.
