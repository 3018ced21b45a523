# N1100. An MPO on a fermionic bra gave a wrong energy

Found when `expectations` was checked independently of the code, on conjugated states. For a Hermitian `H`, `expectations(state.conj(), H.conj())` gave **0.772 for 0.817.**

quimb's `conj` of a network gives its dual open legs the sign of their parity, and symmray's `conj` of an array does not. So an operator on a bra has two readings.
Terms in a dict were refused for that reason, but an MPO missed the check. Now both share it. The test is in `tests/test_symmray_observables.py`.
