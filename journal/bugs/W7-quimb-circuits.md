# W7. A quimb circuit was rebuilt as another one, or taken with truncated gates

Found by the review of `6b9627d`, independently of the code.

## How it showed
`CircuitPEPSSimpleUpdate`, a copy whose original was retuned, `dagger=`, `transpose=`, `contract=True` and a permuted `psi0` all gave other states
than `circuit.psi`. Where the tags were unusual, `psi` was used as it was, and its gates, split with a cutoff of 1e-10, were off by 1e-8 after 300.
A circuit changed by `apply_to_arrays` kept its old amplitudes.

## Cause
The initial state was guessed from tags, and `circuit.gates` was replayed on it. Nothing compared the outcome with `psi`.

## Fix
`circuit_quimb.py` starts from `psi`, and takes gates off its end for as long as the last tensors have a gate's shape and wires. A whole tensor is
kept as it is. Two halves are replaced by the gate, its transpose or its adjoint only if they are that matrix's best approximation of their rank.
What is left is the initial state, or what quimb has contracted. No tag is read. The cache is keyed by a digest of `psi` and the gates.

## Test
The second half of `tests/test_circuit_objects.py`.

## Cost
A circuit is refused if a gate that quimb truncated lies behind one that it contracted, or if it uses `dagger` on single gates and has a gate so
weak that the split hides it. `gate_contract=False` avoids both. Reading 3,000 gates takes 0.5 s.

Checked independently of the code: over 500 random circuits with every gate, `controls`, `dagger`, `transpose`, `contract`, `parametrize`, `psi0` and copies, against a state vector. That found N90. Circuits kept as an MPS have quimb's own truncation, as documented.
