"""A batch of amplitudes of one circuit. They share a structure, so only the first is planned."""

from pathlib import Path

import numpy as np
import quimb.tensor as qtn

import harrow

circuit = qtn.Circuit.from_openqasm2_file(Path(__file__).with_name("circuit.qasm"))
# Small enough to check against the whole state vector.
state = circuit.psi.to_dense(optimize="greedy").ravel()
samples = np.random.default_rng(0).choice(len(state), size=16, replace=False)
bitstrings = [format(sample, f"0{circuit.N}b") for sample in samples]

with harrow.connect() as client:
    jobs = [client.submit(harrow.amplitude_network(circuit, b), name=b) for b in bitstrings]
    for job in harrow.as_completed(jobs):
        amplitude = job.result()
        print(f"<{job.name}|C|0> = {amplitude:+.6f}")
        assert abs(amplitude.value - state[int(job.name, 2)]) < 1e-12

    # Amplitudes that differ only in a few qubits are cheaper as one job: a * leaves a qubit open.
    block = harrow.amplitude(circuit, "00000***", client=client)
    assert np.abs(block.value.ravel() - state[:8]).max() < 1e-12
