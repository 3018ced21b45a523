# Gangs that wait

**Problem.** [On 499 machines](../measurements/where-the-time-goes.md) the night's members computed for 6% of the time, and waited for each other for 58%. Neither cores nor links were busy.
Two jobs of the physical night then ran side by side on gangs of fixed sizes, with `verify=False`. These are the seconds of the first run, and in brackets the prediction:

| gang | 1 | 4 | 8 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|---|---|
| `quench-d3` | | | 18 (38) | 15 (23) | 14 (23) | 31 (13) | 39 (9) |
| `quench-d4-cylinder` | 5.4 (5.1) | 3.6 (3.5) | | 8.0 (4.3) | | 14 (2.8) | 24 (2.5) |

On 64 and 128 nodes the cylinder had a plan of half the flops. The cost model charged 0.3 ms for an exchange, whatever the gang. But an exchange ends when its last member's data has come, and every further member is another chance of a delay.
So the planner chose 128 or 256 nodes for most jobs, and the allocator lent them as soon as they were free.

**Decision.** Three changes:

1. **The survey times *meetings*,** in which each of 32 nodes waits for a tiny message from every other. The planner charges an exchange or a multiply four meetings, scaled to the gang's size, both when it lays a plan out and when it sizes the gang.
   These machines took 9 to 41 ms for a meeting. The factor of four was a first guess: an exchange, a vote up and down a tree, and more delay under load. No other was tried. Nothing is measured on one host, so plans there are unchanged.
2. **A job's surplus is recalled by what regrouping costs on the hosts that it keeps.** The allocator used the time to restore it on its fewest nodes. Where nodes are large that is one node, so a job on 177 nodes seemed too dear to shrink. Nothing changes on one host.
3. **The Python client writes its `.npz` files itself.** `numpy.savez` took 6.3 s of processor time for the night's 160,000 tensors, one job after another, and `npz.py` takes 1.2 s.

## Options

| option | |
|---|---|
| A fixed limit on gangs | Wrong for a job of few large exchanges: `ground-d2` ran at 320 GFlop/s on 124 nodes. Not built. |
| A coordinator that shrinks a gang which mostly waits | It needs no survey, and would follow a change in the machines. But each trial costs a regrouping of about 2 s, and these jobs last 20. Not built. |
| Lending first the machines whose processors are stolen least | It goes at the cause. But the share varies: one machine lost 63%, 8% and 73% of its busy time in three successive runs. Not built. |
| Fewer votes on checkpoints | They show as 13 to 20% of the time. Much of that is probably the same wait for a late member, which would move to the next exchange. Not built. |

## Wrong guesses

- **That bytes would bound the night.** They need a tenth of its time. The slowest wide gangs sent 2 to 7 MB/s a member, on links of 100.
- **That TCP was at fault,** by pacing or by repeats. Connections were paced at 200 MB/s, and the mean machine repeated at most 11 segments a second.

## What they gave

The physical night took 42 s where it had taken 94, on the same machines, with the first two changes. **They were not measured apart.** On a slower set it took 70 s against 102, with other work included.
Each is one run. The faster client showed no clear gain there: 90% of the uploads had come after 7 to 8 s, against 9 to 12 s on the faster machines with the old client.

The cost is that some long jobs now get a gang of one, and cannot grow when the cluster empties. They were the last on the slower set. A smaller factor than four might do better there.
Exchanges of 48 bits were not extended to more jobs, since bytes were not what bound this night.
