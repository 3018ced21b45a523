# N451. A refused drain left nodes drained without a word, and drains at once left fewer than five

Found by a tester.

## How it showed

On seven nodes, `harrow drain n4 n5 n6` was refused at the third, and the first two stayed drained. Of seven drains at the same moment, three succeeded.

## Cause

The command marked one node at a time. A node counted those that would stay, and then marked with no condition on that count.

## Fix

The command checks the whole list first. If it fails part way all the same, it names the nodes that stay drained. Each mark also rewrites `nodes/drains`, on the condition that this has not changed since before the count.

## Test

`test_a_drain_that_is_refused_drains_nothing_and_drains_at_once_leave_five`.

## Cost

One more key. Drains that are asked for together begin one after another.
