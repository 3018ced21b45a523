# N200. A checkpoint's lost shards could stay unrepaired for five minutes or longer, and the log called it protected

Found by a tester, in the check of the promises.

## How it showed
In [the independent check](../measurements/promises-checked-again.md), (e): a holder was wiped a second after a checkpoint was saved. Fifty seconds later its shard was still missing, two more holders
were rolled back, and the job began that range again. That run's logs do not say which of the causes below it met.

## Cause
- Holders were trusted if they had started before the manifest was last written. But a repair writes it too, so a new repairer trusted the wiped holders of the captures not yet mended.
- Apart from that, shards were looked at only after 300 s, and each new repairer began that count again.
- Checkpoints were mended in the order of their keys, however many shards they lacked, and one capture that failed ended the turn of all after it.
- Each repair wrote all shards of the capture anew and left the old ones, so a mended checkpoint took up to twice its room.
- "Is protected again" was logged if any capture had been mended.

## Fix
Nothing is trusted. Every 2 s the holders list their shards. The captures that lack most are mended first, a failed one waits its turn, and only the missing shards are made.
A checkpoint is read through every 20 s, and at once by a new repairer. The log line needs a later round that finds every shard. *Repaired*, in the failure model, now includes sums and shards.
"Safe to stop" already counted both.

## Test
`CareOfCheckpoints`. The first three failed without the fix.
On real processes, a paused job's checkpoint outlasted six rounds in which two stores were wiped, one of them the repairer's, and three rounds of rot on two.
It was whole again after 5 to 6 s and 21 to 24 s, and the job resumed from it.

## Cost
One call to each holder of each checkpoint every 2 s, and reading for up to a third of the time, one capture at a time. All rebuilding still passes through the repairer, so checkpoints that its links cannot
move in 120 s take longer. Where no node is left for a missing shard, the capture is written anew in a narrower code: see [N206](N206-narrowed-capture-kept-old-shards.md).
