# The heavy night, and its limit

**The problem.** The standard and physical nights fit nodes of 64 MiB. On separate machines their jobs last seconds, so they time the start of a night and not its steady work.
An independent trial at 37f04efe, with tensors of 8 times a node of 512 MiB on 96 machines, took 142 s, which was 3.6 times what plain TCP needed for its bytes. Our own table called that 1.1 to 1.7 times the limit,
since it took the links' rate from the nodes' probe: 75 to 120 MB/s, where plain TCP carried 242.

**Decision.** That trial's jobs went into `bench/` unchanged, as `bench/run heavy`, before anything was tuned. Its recipes were compared with the trial's for two seeds and two lengths, and a test holds their digest.
The limit takes its rate from `bench.links`, which shares no code with the engine.

## Real states of that size

Random isometric states have no decaying weights and no symmetries, so they take other plans and other checks than real ones. The heavy night needed real states whose tensors have 2^28 elements, and whose values are known.

| option | |
|---|---|
| A disguised product of two narrower recorded states | Not built. It costs no reference, but it is not a state that anybody submits, and a planner that found the product would make the job vanish. |
| Only free fermions | Exact at any width, in a second. But they give only circuits and the classical Ising model. Three of the eight jobs are these. |
| **The physical night's dense sweep, one column wider** | It was expected to be too slow. But it settles within 16 to 40 rows, and one sweep serves every length. Five states took 89 to 454 s of a core each, and under 4 GB. |

Four of the eight were then run on one host, unchecked: a ground state with D = 3, a quench with D = 2, the Ising model and a kicked chain. Each agreed with its reference to 4e-15 or better.

## The full size

Three nights that are 5/3 as long, with 48 jobs of 23 owners, are generated in 10 s on two cores. So they need no file.
