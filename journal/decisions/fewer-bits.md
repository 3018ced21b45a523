# Fewer bits between hosts: measured, and not in use

On 16 production nodes a D=2 lattice spends 150 s on its links for 116 s of computing, by the planner's counts. Only fewer bytes can help there.

The commit "Try doubles of 48 bits for exchanges" has the kernel. A group of 32 doubles shares one exponent, and takes 196 bytes and not 256, which is 1.31 times fewer.
The worst error was 2.7e-14 of a group's largest. **No job has used it, so its gain and its effect on answers are not measured.**

| CPU s for a GB of doubles, in cache, on one core of a shared Zen 5; three runs | narrowing | widening |
|---|---|---|
| SSE2 | 0.18 to 0.20 | 0.05 |
| AVX2 | 0.10 | 0.03 |
| AVX-512 | 0.05 to 0.06 | 0.02 |

An encrypted GB costs [about 0.8 CPU s](cheaper-encryption.md), of which it would save 0.19. So between hosts it pays even in processor time, given wide vectors.
Within a host it would save 0.05, and lose.

## What it needs

- **Every piece must be rounded, also one that stays at home.** Otherwise the answer's bits would depend on the gang. `Exchange::deliver` is the place. And so the plan must decide it, at acceptance, from the cluster's rates.
- **The rounding must be dithered,** as the kernel's is. To the nearest, an answer and its check would drop the same small entries, and agree.
- A `bounded` job cannot use it, since the error is not relative. The running estimate must add it to each piece's noise.
- **In any doubt the answer itself must be made again, in whole doubles.** The check can only add runs to a fixed answer. `PreparedJob::fallback`, which restarts a job with a second plan, is the likely way.
- The check's first margin is 1,024, so a final error above 1e-13 costs a third run, which would lose more than this gains. That must be tried on long lattices, and then in `bench.accuracy`.

## The question for separate machines

On one host the bytes fall by a quarter, but no link bounds the job there. Is `strip --plain` 1.25 times as fast as at e27441a8 where links do?
