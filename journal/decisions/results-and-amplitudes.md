# Arithmetic on results, and many amplitudes in one job

## A result that calculates

A `Result` could only be divided by another. An energy is a sum of ratios of numbers far beyond a double's range, so users had to
handle mantissas and exponents themselves, and the error estimate was lost at the first step.

- **The error is carried as an absolute one**, in units of the exponent, and only shown as a relative one. A relative error
  cannot describe a zero: one forbidden amplitude would have made the error of a sum of probabilities infinite.
- **Each operation gives a bound**, with terms of second order and its own rounding, so a "bounded" result stays bounded. Errors are
  taken to be independent, so `x - x` is zero with twice the error of `x`. A test compares 200 random formulas with exact fractions.
- **Axes meet by label**, as in ITensor and quimb. By position, a matrix and one that was contracted with its output in the other order would add without complaint.
- **`float()` refuses an imaginary part** that is more than rounding error. numpy only warns, and a norm from complex tensors must still convert.

## Mistyped keywords

Options were passed on to the engine, which refused unknown ones in its own words, after the network had been packed. Worse, `verfy=False` was
dropped in silence, since a false flag is not passed on. The client now lists the options. Translating the engine's refusal would have needed no
list, but would not have caught that case. Tests compare the lists with the API's description and with the command's `--help`.

## Many amplitudes

The bitstrings become one more open index of the network, and the planner does the rest: it joins that index late in a deep circuit, and slices it
in a wide one. The engine did not change. There are two ways to attach the index to a qubit:

- **By a matrix** whose row *i* is ⟨0| or ⟨1|. The qubit keeps its own index.
- **By selection** (8d80c87): each tensor that has the qubit's index gets the entries for each bitstring instead.

We began with matrices, expecting the planner to see no difference. It does, where diagonal gates put the qubit's index on several tensors: a slice of one bitstring
still sums over that index, and so is wider than the network of one amplitude. Selection cures that, but brings the new index to every one of those tensors,
however early in the circuit. So now each qubit is selected, unless one of its tensors feeds a later gate that could be shared.

These are the planner's flops for 1,000 random bitstrings, over those for one amplitude. Each is from one search, and searches vary by about 30% on the 6 × 6 circuit.

| circuit | by matrices | by selection | **each qubit its own way** |
|---|---|---|---|
| 5 × 5, 113 cycles of fSim, on 32 nodes of 64 MiB | 1.30 | 1.30 | 1.29 |
| 4 × 5, 40 cycles of CZ | 2.2 | 2.2 | 2.2 |
| 7 × 7, 10 cycles of fSim | 897 | 958 | 904 |
| 6 × 6, 16 cycles of CZ | 6,680 | 699 | 548 |
| 4 × 5, 60 cycles of CZ, with one qubit that is only ever a control | not planned | 517 | 3.8 |

What is left for a deep circuit is reading the amplitudes off: each costs a product with the whole state vector. So `amplitudes` now leaves a few qubits open, and sorts the
bitstrings into groups by those qubits. A group then needs only its own part of the vector. Groups are padded to one size, so qubits are added only while that
wastes under 5%: three of them, for 1,000 random bitstrings. The planner's flops on 64 nodes of 128 MiB, from one search each, over those for one amplitude:

| circuit | without groups | with groups |
|---|---|---|
| 5 × 5, 113 cycles of iSWAP | 1.30 | 1.13 |
| 5 × 5, 23 cycles of iSWAP | 5.5 | 2.1 |
| 6 × 6, 10 cycles of fSim | 752 | 800 |
| 7 × 7, 10 cycles of fSim | 1,090 | 1,061 |
| 6 × 6, 16 cycles of CZ | 1,452 | 1,031 |

The first row needed a search of 3 s. The brief one that such a job gets gave 1.44, and we took that for a want of time. In fact its better orders came from rounds whose effort had run out, and which so
only descended to the nearest minimum. Even the coldest annealing begins with random rotations, which pair the gates badly. Each sweep now also enters the contest after a plain descent.
That gave 1.15 for three sets of bitstrings, and changed the predicted time of 26 jobs of the night by at most 4%. Descending before annealing, in the same tree, moved those by up to 7% either way.

[The measured times](environments.md#measured) are beside those of environments.

A job that takes well under a second gets only a brief search, which can miss the sharing: 200 amplitudes of a chain of 14 qubits, one of them only a control, were
planned at 19 and 36 times the flops of one, and at about 4 times after a search of one second.

## qiskit

A qiskit circuit is read gate by gate, with qiskit's own matrices. Exporting it as QASM would have been shorter, but loses the global phase, which an amplitude shows.
Bitstrings begin with qubit 0 for every kind of circuit, although qiskit prints them the other way round: one rule seemed safer than a rule for each.
