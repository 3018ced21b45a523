# Cheaper exchanges, and sending while computing

Faster passes and smaller elements leave the exchanges a larger share of every job. We looked for savings in three places: the cost of a byte,
the number of bytes, and the time for which links stand idle. **The last had the most to give.**

## The cost of a byte

A lattice of the night on 32 processes of one thread, with `perf`, kernel included. Percent of all samples:

| the receiver's copy | zeroing the socket's pages | the sender's copy | the rest of TCP, with wake-ups | the seal | polling |
|---|---|---|---|---|---|
| 6.8 | 3.8 | 1.7 | 7.8 | 4.5 | 0.9 |

No item is large, as [an earlier search](bytes.md) had found. We tried again with switches in one build (2f3829c), on a quiet machine with 32 hardware threads
of an AMD EPYC, before the new kernels. Medians of three runs in rotation, of the engine alone:

| | `strip --small` on 32: seconds | CPU s | two lattices at once, on 64: CPU s |
|---|---|---|---|
| as it was | 3.62 | 91 | 52.3 |
| socket buffers of 1 MiB, not 256 KiB | 3.67 | 90 | 52.9 |
| messages of 256 KiB, not 128 | 3.52 | 93 | 52.1 |
| CRC64 from ISA-L as the seal, not XXH3 | 3.58 | 89 | 52.0 |
| polling for 300 µs before sleeping | 3.63 | 94 | 54.8 |
| 16 MiB more in each pool, for a wider window | 3.67 | 93 | 49.3 |
| *a bound:* no magnitudes between the pieces, and neighbours joined | 3.52 | 90 | 52.7 |
| *a bound:* that, sent with `vmsplice` and never acknowledged | 3.32 | 82 | 49.7 |

- **Sending without a copy would save 5 to 10% at the very most,** and we again left it. The bound reuses memory at once, so its answers are wrong. A real one
  must hold each piece until the receiver has read it, which takes an acknowledgement on a second connection, and gives up the slack of the socket buffers.
  It would also serve only loopback: between machines the kernel has its own way, which we cannot measure here.
- **The wider window helps only where memory is spare,** and the night's wide jobs run on their fewest nodes.
- **Kept: one magnitude for each block, and neighbouring pieces joined.** The pieces of a block all have the same magnitude, and each had carried its own 48 bytes. That
  made two stretches for the kernel and the seal from every piece, and a real piece in single precision has only 2 KiB.
- **Kept: messages are sized in bytes.** They had 8,192 elements, which in real single precision is 32 KiB and not 128. An exchange is also no longer split in
  two messages to each peer if they would be under 64 KiB.

## Gang sizes

We counted the bytes that the night's 28 lattices and deep circuits send at each size of gang, by their true owners. The cost model's estimate was mostly within 5% of that.

| GB | at its fewest nodes | at a size that divides its blocks | one member beyond or short of that |
|---|---|---|---|
| `deep-07` | 11.5 on 31 | 7.4 on 32 | |
| `deep-00` | | 9.2 on 16 | 11.4 on 17 |
| `deep-11` | | 4.0 on 8 | 5.8 on 9 |
| `lattice-00` | 134 on 121 | 115 on 128 | 136 on 127 |
| `lattice-06` | 42.8 on 10 | 45.9 on 32 | 45.7 on 31 |

Most lattices are like the last row: every exchange changes all the block modes, so all but a member's own part is sent, whatever the size. Nor can
their layout send less. A row sums every index, so the tensor moves once a row; and the block modes must change in the middle of the row,
where it is four times as large as at the end.

For the others, a job's record now lists its *aligned sizes*, at which it sends at least a tenth less than on one more node, and the allocator moves a share that is within an eighth
of one. By these counts that saves about 4% of the night's bytes, which is too little to time. We had expected more.

## Links that stood idle

A norm of 256 GiB on 16 machines had exchanged at the full rate of TCP, and yet "computing and sending took turns". The cause was in the plan. A large job's phases are
cut in two at a *valley*, where the tensor is small, so that [a checkpoint](resume-time.md) can be taken there. The first side sends nothing, so the links stood idle during a
third to a half of all computing. That price was paid at every valley, though a checkpoint is taken at few.

| option | |
|---|---|
| Fewer valleys | A checkpoint that is due would wait for minutes, and the planner does not know the interval. Not built. |
| Start the next phase on blocks that have arrived | No block is whole before the exchange's last message. Not built. |
| **Run both sides block by block, unless a checkpoint is due** | The gang agrees on that before the valley. The planner makes both sides' operands first. It needs no more of the pool. |
