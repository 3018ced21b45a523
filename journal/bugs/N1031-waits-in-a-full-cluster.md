# N1031. Jobs in a full cluster stood still for up to 114 s

Found by [the soak](../measurements/a-soak-of-539-faults.md). Open, and no fix was tried. All seven jobs ended as they should.

**A job that needs every node keeps one with a bad link.** In seed 99120, one took 36 s to read its checkpoint through lost packets, and stood for 68 s. A job of three nodes had made way for it, and stood for 84 s.
Another stood for 73 s while damaged packets broke its gangs. It has no other nodes to go to: see [N780](N780-plans-without-spare-nodes.md).

**A preempted job waits behind newer ones.** In 99100 and 99102, jobs stood for 106, 114 and 82 s, while a node was hung or wiped and the second owner's jobs held others.
That fits what [N1010](N1010-newer-jobs-passed-a-preempted-one.md) left by design, though the allocator's decisions were not traced. In 99120 one waited 19 s for its turn, and was then given a throttled node, which made 65 s.

## Tests

`Standstill.AJobThatNeedsEveryNodeDoesNotYetGetPastABadLink` and `Standstill.AJobThatMadeWayForAnotherOwnerDoesNotYetGoOnWithinAMinute` are expected to fail.
