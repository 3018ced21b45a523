# `einsum` overflowed for a result beyond a float

Found by an independent test of the clients. `einsum` of results near 1e400 and 1e-400 raised `OverflowError`, though their product fits, and `contract` gave it.

It made each operand a plain array, only to learn its type. It now asks a result for that. Test: `test_results_beyond_a_float_may_be_its_tensors`. It costs nothing.
