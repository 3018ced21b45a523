# Memory that a capture reads cannot be written

## The problem

A checkpoint is sent from the pool while the gang computes on. Each operation that changes a piece in place had to remember to wait for it, and [one did not](../bugs/9-M1-a-gang-overwrote-its-own-checkpoint.md). The damaged checkpoint then replaced a good one.

## Keeping writers out

| option | verdict |
|---|---|
| One more wait, in the phase. | It cured the case, and was the first commit. The next operation that works in place would have had the same bug. |
| `mprotect` on pinned pieces. | Not built. Pieces are rounded to 64 bytes, and lie in huge pages beside pieces that are being written. |
| Copy a piece that is written while pinned. | Not built. The memory bound has no room for the copy. |
| Wait for the whole capture before a last stage. | Not built. Gangs that send whole doubles would stand still for a save of up to 90 s. |
| **Constant bytes, except through `Allocation::writable()`, which waits.** | Chosen. The compiler listed every writer, and a piece that is not pinned costs two comparisons. |

The kernels' `Part` and the transport's buffers have no constant form, and giving them one would touch every kernel. So inputs and outgoing messages pass through one named cast, `only_to_read`. That hole is why there is a second guard.

## Checking what was sent

| option | verdict |
|---|---|
| Read the checkpoint back before its predecessor goes. | Not built. It doubles a save's traffic. The shards have checksums of their own from the moment that they are made. |
| Check a record at each read. | Not built. Shards are made from cells in any order, and each cell is read several times, so a record is never seen whole. |
| **Check a record when its pin is released.** | Chosen. It had its checksum before the first read, and has it after the last. One pass over memory serves for all the reads between. |

That misses only a piece that is changed and changed back. A pin's record grew by 24 bytes, and still fits the 160 that the memory bound allows for it.

## A wrong turn

The first test used the planner's own order for a small strip, and compared the bits of the result. It failed with and without a damaged capture: that order had a multiply, whose terms are added in an order that depends on the gang.
