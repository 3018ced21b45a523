# N1723. During an upgrade, a long search keeps others from submitting (open)

Found by an independent test of [N1670](N1670-an-older-node-planned-for-an-upgraded-one.md)'s fix. With one node of six upgraded, a tiny job waited 30 s for another user's search.

**Cause.** Only upgraded nodes plan what is sent to one, but the planners that are kept free for brief searches may all be older nodes.

**Attempts.** None yet. The fix stays, since older planners gave wrong numbers.

**Test.** None.
