# Rows in parts

## The problem

Let N be the elements of a norm's tensor between two rows, and χ = D². At a5aaf695 a gang held χN in mid-row, and χ²N on a cylinder. A slice spanned the whole job, so the only way to save
memory was to repeat every other row. A 12 x 12 cylinder on 16 nodes of 64 MiB was refused, though each of its rows fitted as a job of its own. With 15% too little memory a strip took 116 times the flops, and said nothing.

## The decision

A *stretch* of steps runs once for each choice of a few modes that arise in it (`src/plan/parts/`). The program lists every part's phases, so positions, liveness, checkpoints and the bound stay as they were.

- **Two operations, which only move.** `Take` copies a part of a replicated operand. `Join` makes the fixed modes piece modes of the result, and so moves only records.
- **No operation adds.** A summed mode is joined, and an ordinary phase sums it, one prime at a time. Audits, dither, stages and rounding bounds then need nothing new.
- **Stretches come from a shortest path** over each stem's narrow places. A stretch fixes the mode that repeats the least work, again and again, until it fits.
- **No search of their own.** The order search already passes through unsliced trees that are too wide. It now keeps eight. They are looked at only if nothing fits, or the best plan is 15% dearer than the best tree.
- **The plan's check** follows which part of which tensor each value is, and shares no code with the unrolling.

## What it gains

The least memory at which `harrow.plan` stays within 1.15 times the flops and 1.3 times the predicted node-seconds of a roomy plan. Random complex states, 16 nodes of 16 threads, `seconds=1`, bisected to 4%.

| | a5aaf695 | in parts | gain | flops | node-seconds | bytes sent |
|---|---|---|---|---|---|---|
| strip, D = 2, 16 x 32 | 4.43 N | 2.59 N | 1.7 | 1.02 | 1.15 | 1.14 |
| strip, D = 3, 10 x 24 | 10.2 N | 2.50 N | 4.1 | 1.00 | 1.24 | 1.09 |
| strip, D = 5, 7 x 20 | 28.6 N | 3.44 N | 8.3 | 1.00 | 1.19 | 1.03 |
| cylinder, D = 2, 16 x 32 | 17.1 N | 2.89 N | 5.9 | 0.97 | 0.98 | 0.94 |
| cylinder, D = 3, 10 x 24 | 88.6 N | 3.67 N | 24 | 0.99 | 0.87 | 0.97 |

The search ranks by time, so roomy flops vary by up to a factor of two between runs. Less than 3N is reached by also fixing a mode of the row's second site, which repeats the first.

Real runs, with their check, on a gang of four one-thread nodes that shared four cores of a machine at a load of 80. One run each. A node's own 12 MiB and its planning reserve weigh heavily at these sizes. Every pair of values agreed to 2e-15.

| | MiB a node: roomy, tight | flops | processor seconds | ratio |
|---|---|---|---|---|
| strip, D = 2, 12 x 16 | 512, 110 | 1.01 | 13.6, 16.1 | 1.18 |
| strip, D = 3, 7 x 16 | 300, 50 | 1.29 | 21.6, 32.2 | 1.49 |
| the same | 300, 58 | 1.25 | 23.9, 29.6 | 1.24 |
| strip, D = 5, 5 x 7 | 900, 110 | 1.09 | 75.9, 85.0 | 1.12 |
| cylinder, D = 2, 11 x 14 | 400, 48 | 0.93 | 15.1, 16.5 | 1.09 |
| cylinder, D = 3, 6 x 14 | 200, 36 | 2.2 | 20.2, 38.8 | 1.92 |
| cylinder, D = 3, 7 x 6 | 1,000, 72 | 1.78 | 48.4, 123.6 | 2.55 |

So at these small sizes D = 3 misses the flops, and mostly the time too. On 36 MiB the cylinder ran in complex numbers, before tiny pieces were merged (below), and was not run again.
The 7 x 6 cylinder is mostly ends, for which roomy plans have cheaper trees with large multiplies.

Parts are not only for lattices. A circuit of 3 x 8 qubits and 60 cycles that needs seven nodes of 64 MiB fits five in one slice, for 8.5 times the flops.
On three compact circuits that are sliced anyway, looking for stretches took 0.2% of the planning, and found none worth using.

## What each further change gains

| change | before | after |
|---|---|---|
| A parted real form whose widening and narrowing sites stay merged, and whose idle bond is the oldest | The usual form changes a new bond's basis at once, which sums the modes that parts would fix. Strip, D = 5, 6 x 20, in 4 N: 1.48 times the work | 1.006 times the work, and 1.09 times the roomy flops. Merged sites take 2.2 times |
| The search for phases knows the room, and does not stop at a tensor that exceeds it | It ended phases inside the narrow humps of the first rows: 2,920 MiB where 400 were free | They stay inside a phase |
| The tree's peak leaves those humps out | Programs were shaped for 262 nodes of 16 | For 16 |
| Stretches count an operand of over 1/32 of a node as a multiply, not 1/4 | Cylinder, D = 2, 14 x 40, in 4 N: 2.9 times the flops, after 19 s | 0.96 times, after 6 s |
| A miss rules out other orders only if it was tight | One order's final multiply hid the plain sweep. Strip, D = 5: 3.99 N | 3.1 to 3.4 N |
| A part's result is merged into whole blocks if its pieces are tiny | Cylinder, D = 3, 7 x 6, on 72 MiB: records took 32 MiB, no real form fitted, and slices took 53 to 89 times the flops | One slice |

Near the least memory the outcome is uneven, since the search keeps its orders for their speed and not for their narrow places: 2% less memory can cost 25% more flops.

## Options not taken

None of these was built.

- **A loop in the program.** It would keep plans small, but every position, capture and count of progress would need a counter. Unrolled, 4,000 tensors take 2.8 MiB for a strip with D = 2, against 1.6.
  A cylinder with D = 3 has 81 parts a row: 43 MiB, and a minute of planning for a job of four hours. Choices whose program would take a quarter of a node, or 128 MiB, are dropped. A loop is the cure if cylinders with D = 4 or 5 are to be long.
- **An operation that adds in place.** By count it would hold 3.0 N where joining holds 3.25 N, for D = 2, but would need audits and a rounding model of its own.
- **Fixing a mode of the stretch's input.** For a row it saves nothing, since the results are then whole and must be added.
- **Sectors and environments** have no parts. In sectors a fixed bond has a charge, so the parts differ in shape. A backward sweep would need the adjoints of `Take` and `Join`, which are each other.

## The warning

A plan of over ten times the flops of the best unsliced order says so, if that order does not fit. The advice is the fewest nodes on which a layout, in parts or whole, was seen to fit.
Refusals use the same figure. For environments the factor is rough, since the roomy backward sweep is taken to cost five forward ones.
