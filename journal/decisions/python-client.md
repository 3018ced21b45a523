# The Python client: circuits, time left, names

All figures are from one run each on a busy machine.

## How much of a circuit to simplify

The first `amplitude_network` fixed the bits of quimb's `circuit.psi` and simplified nothing. The guess was that
the planner absorbs small tensors anyway. That is true of fSim gates, and badly wrong for diagonal ones: a CZ is
one index on many tensors, and no order can discover that. One amplitude of 6 × 6 qubits, planned for flops in 2 to 3 s:

| | CZ, 20 cycles | seconds in quimb | fSim, 10 cycles |
|---|---|---|---|
| as it is | 1.4e14 | 0.03 | 1.9e10 |
| the state, by rank (`R`) | 1.4e14 | 0.12 | 1.9e10 |
| the state, by diagonals too (`DR`) | 3.1e10 | 0.18 | 1.9e10 |
| **the state, `ADCR`** | 8.8e9 | 0.40, once | 1.9e10 |
| quimb's `amplitude_tn`, after fixing the bits | 3.7e9 | 0.71, and again for other bits | 1.9e10 |

The last is 2.4 times cheaper on CZ. But its structure follows the bits, so each amplitude of a batch would be planned
afresh, and its splits truncate at 1e-12. For one very costly amplitude,
`client.submit(circuit.amplitude_tn(bits), output=())` is still there.
On 119 random circuits of 13 kinds of gate, with open qubits, the worst error against the state vector was 1.5e-15.

## Time left

Four jobs on 8 nodes were read four times a second, and each rule was scored afterwards: the mean error of the time left,
in percent of the job's running time. `f` is the share of steps done, and `p` the plan's seconds.

| rule | strip, 18 s | 11 × 60 lattice, 9 s | 4,096 slices, 12 s | strip with a node killed, 34 s |
|---|---|---|---|---|
| `p` − elapsed | 22 | 7 | 18 | 43 |
| elapsed × (1 − f) / f, as progress bars do | 35 | 104 | 60 | 18 |
| (1 − f) (elapsed + 0.2 p) / (f + 0.2) | 9 | 8 | 7 | 18 |
| the same, with the share of flops for `f` | 12 | 14 | 8 | 19 |
| **the same, with node-seconds / present nodes for elapsed** | 5 | 9 | 10 | 20 |

The plan alone never learns, and steps alone are wild at first. Flops were expected to beat steps, and did not.
The last rule is no better here than the third. It was chosen by reasoning: a job that made way for an hour, or now has
a quarter of its nodes, would mislead the third for the rest of its run. The weight 0.2 was picked on these same traces.
It will be poor where a few steps hold nearly all the work; none of these jobs was like that.

The node computes it (`seconds_left`), so that Python and the command agree.

## Threads take turns to pack

In [a night of 160 jobs](ledger-under-load.md#the-fourfold-night), submitted by as many threads, the first reached the cluster after 135 s.
`np.savez` makes several system calls for each tensor, and gives up the interpreter's lock at each. So a client now packs one
network at a time. 40 threads each packed 4,000 small tensors, twice each way in turn, on a busy host:

| | first done, s | last done, s | processor seconds |
|---|---|---|---|
| all at once | 39, 30 | 42, 35 | 57, 46 |
| **in turn** | 0.7, 0.7 | 5.9, 5.7 | 5.8, 5.6 |

A small network may now wait while a huge one is written. Uploads still overlap. Packing in memory would avoid the calls,
but holds a second copy of a large network; that was only reasoned about.

## Reasoned, not measured

- **Names are resolved by the client, once.** A name in place of the id in each route would spare curl a request, but every
  request may be repeated: a repeated `DELETE` would delete the next job of that name. Names are not unique, because
  a notebook's cell is run again; the newest wins. Even an administrator's name means only their own job (`?mine=true`),
  so that `harrow cancel scan` cannot hit somebody else's.
- **The bar is our own**, in about 100 lines. tqdm's notebook bar needs the widget extension, and its estimate is the second row above.
- **`as_completed` asks after each unfinished job in turn**, and rests for as long as a round took. A listing would be one
  request, but it reads every job that the cluster has kept. A long poll for each job would hold a thousand sockets.

## Tried as a new user would

About 120 one-line uses, and a reading of quimb's parser, found these. All are mended.

| tried | what happened | now |
|---|---|---|
| QASM with `gphase`, or with a gate after a measurement | quimb's reader skips both with only a warning, so the amplitude was wrong. | It is refused. |
| The QASM 2 that qiskit writes | quimb does not know `rzz`. | qiskit reads what quimb cannot. |
| `np.log(z)` of a partition function | `OverflowError` | It works at any scale. |
| `rho / rho.trace()`, `.sum()`, `.T`, `round()` | They did not exist. | They do. `@` between two results still does not: it would have to choose between matching axes by place and by label. |
| A mistyped keyword to `Optimizer` or `harrow.jax.contract` | It failed only later, or as jax's own error. | `TypeError`, at once. |
| `harrow.plan(arrays, inputs)`; a quimb network in `harrow.jax.contract` | `TypeError` | Both are taken. |
| The environment of an empty tensor | It had one entry on the empty axis. | It is empty. |
