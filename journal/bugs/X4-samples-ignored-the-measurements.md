# X4. `sample` ignored where measurements go, and repeated itself

By default qiskit's `transpile` removes SWAPs and redirects the measurements. Harrow dropped those, so a Fourier transform read 24 for 3. And `seed` defaulted to 0, so two calls gave the same rows.

## Fix

Each reader records which qubit goes to which bit (`circuits/measurements.py`). `sample` draws all qubits that a gate or a measurement uses, and then picks the columns. Tracing out the unmeasured ones would double the network.

| question | chosen | rejected |
|---|---|---|
| Which bits are columns? | All, as in qiskit's counts. | Only the written ones: column j would not be bit j. The price is that `QuantumCircuit(5, 5)` with `measure_all()` has ten columns, of which five are 0. |
| What is an amplitude's bitstring, if the measurements permute it? | The caller says, with `by=`. | Qubits: `amplitudes(c, sample(c, n))` would be silently wrong. Bits: so would a program that applies the layout itself. |
| What are a term's sites? | Qubits, as before. | Bits: that would break `apply_layout`, and a Pauli X has no classical bit. |
| What seeds a call on a cluster? | The id of its first job, which depends on no random number. | Fresh entropy: a call that is repeated with its key would ask for other later jobs, and be refused. A hash of the key: the tasks of a Slurm array, each with its own cluster and the same key, would draw the same rows. |

## Test

`tests/test_measurements.py`, against Aer's counts.
