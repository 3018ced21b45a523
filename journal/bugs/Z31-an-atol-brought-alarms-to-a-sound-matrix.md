# Z31. An `atol` brought alarms to a sound matrix

**Fixed,** before any release. It came with [the absolute `atol`](../measurements/answers-as-used.md#an-atol-that-grew-with-the-weights).

`m` was the product of an orthogonal matrix and its transpose, and met its tolerance. With `atol=1e-12` as well, `np.linalg.eigvalsh(1e6 * m)`, `np.kron(m, big)` and `m @ big` raised `Inexact`. Without the `atol`, or in a5aaf695, they did not.

An entry counted as accepted by the `atol` if its error was above the tolerance of that very entry. That holds for every zero of a matrix, but the tolerance is relative to the largest entry of the whole problem.
The error is now compared with that largest entry, as the engine does.

Test: `test_an_atol_brings_no_alarm_to_the_zeros_of_a_matrix_that_met_its_tolerance`.
