# N1073. `harrow.jax` gave Python's own errors for labels that do not fit

Found when bad input was checked independently of the code. Too many labels for an array, or too few lists of them, gave "zip() argument 2 is shorter than argument 1". An unknown open index gave a bare `KeyError`.

The result's shape was worked out before anything had looked at the labels. It now comes from `as_network`, and all three are `Refused`. The test is in `tests/test_jax.py`.

Left as it is: what only the engine refuses, such as unequal sizes, arrives within jax's own error.
