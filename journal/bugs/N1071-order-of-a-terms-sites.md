# N1071. A term's own order of sites was ignored

Found when `expectations` was checked independently of the code, against state vectors. The tests are in `tests/test_observables.py`.

| term | gave | cause | now |
|---|---|---|---|
| `{(0, 1): Pauli("XZ")}`, or any other operator or gate of qiskit's in a dict | **0.104 for 0.887,** which `Pauli("XZ")` alone gave | It was read as a plain matrix, in which qiskit has qubit 0 last. | Its qubit 0 is on the first site, as with qiskit's `qargs`. |
| An array of shape (2, 3, 2, 3), on sites of 3 and 2 states | A meaningless number | Only the products of the sizes were compared. | Refused. |
| A `SparsePauliOp` made with `ignore_pauli_phase=True` | "has 3 factors for 2 sites" | A string's sign was taken for a letter. | The phase goes into the coefficient. |
| `CXGate()` | `AttributeError` | The test for symmray took each base class to have a module. | It is read. |
