# Fewer bits between hosts

*Sectors and the mirror have [since been narrowed too](checks-on-slow-links.md), and fewer bits were tried.*

**Problem.** On 16 production nodes a D=2 lattice spends 150 s on its links for 116 s of computing, by the planner's counts. Only fewer bytes can help there.

**Decision.** A job that is checked in doubles sends 48 bits a number, if its cluster has several hosts and the cost model expects a gain of 1.1. A group of 32 doubles shares one exponent, and takes 194 bytes and not 256.
A [probed](probing-by-default.md) job is left as it is, since its 64 and 32 bits are as few as twice 48. Most large jobs are probed, so narrowing serves the rest. Either way the limit is 1.33.

- **The dither is subtracted again.** The first kernel ("Try doubles of 48 bits for exchanges") rounded up or down at random. That has no bias, but an entry far below the last place would nearly always become 0, in an answer and its check alike.
  With the dither taken off after widening, each error is even over one last place whatever the number was, and the check measures it like any other noise.
- **Every piece is rounded, also one that stays at home,** so no bit depends on the gang. The plan decides it once, at acceptance.
- **Pieces are packed and widened where they lie,** so the memory bound is unchanged. A codec in the transport would have needed buffers, and would never see the pieces that stay.
- **A doubt gets one more check, and then the job begins again** with its plan in whole doubles. Such a job sends about 1.8 to 2.1 times what it would have. Bonds whose states are weighted very unevenly cause that, and nothing foresees it.
- `bounded` jobs, audited ones, sectors, environments, samples and large products keep all their bits.

## Figures

One host has no link that bounds a job, so the question for separate machines was whether `strip --plain` is 1.25 times as fast there as at e27441a8.
Both clusters stood on the same 16 virtual machines of 4 cores, one node of 512 MiB and two threads on each, with links capped at 1 Gbit/s. Members waited for about 90% of the time. All answers were right to 2e-14.

| seconds | seed 11 | 12 | 13 | GB sent, with even shares |
|---|---|---|---|---|
| e27441a8 | 110.8 | 135.2* | 114.7 | 161 |
| 48 bits (`--no-probe`) | 89.9 | 129.9* | 92.1 | 122 |
| probed, the default | 120.8* | 101.9 | 90.3 | 121 |
| and the commit "Keep even shares in a gang that its links bound" | 93.7 | 91.7 | 84.6 | 121 |

The first three rows ran in turn, and the last after them. **By medians the last is 1.25 times as fast as e27441a8, and the third 1.13.** 48 bits gave 1.23 and 1.24 where shares stayed even.

\* The coordinator gave slower machines fewer blocks. We first took the further bytes for the planner's luck. But uneven shares move more blocks, and load the other members' links, while computing was not what held the gang up.
The two newer runs sent 139 and 144 GB. That commit keeps a gang on several hosts even while all its members wait for longer than they compute.

On 8 uncapped machines, one pair each, 48 bits gave 1.48 on `strip --plain --small`, and 1.12 on the full one, whose plan had two slices and took 3.4 s longer to find. The same build with all bits (`--verify yes`) gave 1.04 on the small one.
At 1 Gbit/s narrowing took 0.02 of a core. The first kernel took 0.05 to 0.10 CPU s to narrow a GB and 0.02 to 0.03 to widen it; this one was not timed alone.

## Not done

- `bench.accuracy` has not been run with narrow exchanges. They rest on the argument above, and on their own tests.
- A narrow answer beside a probe would send 1.6 times fewer bytes, and twice fewer if the probe were narrowed in proportion. It needs seals that are made after the rounding, and its own accuracy trials.
