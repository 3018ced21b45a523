# N1103. Gauges kept as vectors on the bonds raised `AttributeError`

Found when the observables were checked independently of the code, on states from simple update. With the gauges as tensors of their own, `amplitudes` and `sample` were right.
But an MPO, and for fermions any term or correlation, raised "'BlockVector' object has no attribute 'conj'".

The bra came from quimb's `conj` of the whole state. The vectors are now conjugated apart. The test is in `tests/test_symmray_observables.py`.
