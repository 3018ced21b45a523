# N1081. A fermionic gradient was zero in blocks that were not stored

Found when `energy_and_gradient` was checked independently of the code, against overlaps. Where a tensor's charge allowed a block that it did not store, the derivative was **0, for 0.99 + 0.21i** in one direction.
A descent from a sparse state would have stopped early. With the same zeros stored, or with bosons, it was right.

The signs between a bra and its ket were read from an array of ones with only the ket's blocks. It now has every allowed block, also of charges that only a bond's other end lists.
The test is in `tests/test_symmray_observables.py`.
