# N1800. The refusals of qiskit's `box` and `SparseObservable` did not say why

Found by an independent test of the clients. A circuit with a `box` was said to have no amplitudes. A `SparseObservable` got the advice to give a Pauli sum, or "must be real number".

**Cause.** Harrow reads neither, and both fell through to the message for something else.

**Fix.** Each raises `Refused`, which names the object and says how to convert it.

**Tests.** `test_the_refusal_of_a_box_gives_advice_that_works` and `test_so_does_that_of_a_sparse_observable`.

**Cost.** None.
