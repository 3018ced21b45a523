"""Networks whose roundings go one way, or whose errors hide from a check in low precision."""

from dataclasses import replace
from functools import partial

import numpy as np

from ..workloads.lossy import Field
from ..workloads.problem import Labels, Problem
from .plain_numpy import Tensor, unsolved

BELOW_LAST_PLACE = 5e-17


def _picked(field: Field, tensors: list[Tensor], weights: np.ndarray, labels: Labels) -> Problem:
    """The weighted sum nearly cancels, but beside one that does not. So no single step shows it."""
    phase = 1 if field.name == "real" else (3 + 4j) / 4
    both = np.stack([weights, abs(weights)], -1), (*labels, "pick")
    return unsolved([*tensors, both, (np.array([phase, 0]), ("pick",))])


def _phases(field: Field, count: int) -> np.ndarray:
    return np.ones(count) if field.name == "real" else 1j ** field.rng.integers(4, size=count)


def short_sums(field: Field, digits: float, terms: int = 4) -> Problem:
    """Each of some steps drops its small terms, in a few rows or in all of up to 2^20 entries."""
    rng = field.rng
    rows, steps = 2 ** int(rng.integers(8, 19)), int(rng.integers(1, 12))
    rows = rows * 4 // terms
    pairs = min(rows // 2, int(2 ** rng.uniform(0, 20)))
    first = np.zeros((rows, terms))
    first[:, 0], first[::2, 1:] = np.repeat(rng.uniform(1, 1.1, rows // 2), 2), BELOW_LAST_PLACE
    tensors = [(first, ("row", 0))]
    for step, phase in enumerate(_phases(field, steps)):
        matrix = np.eye(terms)
        matrix[1:, 0] = rng.uniform(0.9, 1, terms - 1)
        tensors.append((phase * matrix, (step, step + 1)))
    weights = np.zeros((rows, terms))
    weights[: 2 * pairs, 0] = np.resize([1, 10**-digits - 1], 2 * pairs)
    return _picked(field, tensors, weights, ("row", steps))


def equal_entries(field: Field, digits: float) -> Problem:
    """A tensor of 2^20 entries has only two values, so its roundings have only two."""
    rng, wires = field.rng, tuple("abcd")
    kinds, values = rng.permutation(2**20).reshape([32] * 4) % 2, rng.uniform(1, 2, 2)
    weights = np.array([1, 10**-digits - 1]) / values
    factors = [(field.gaussian(1), ("one",)) for _ in range(3)]
    return _picked(field, [(values[kinds], wires), *factors], weights[kinds], wires)


def shrunk_by_noise(
    field: Field, digits: float, rounds: int = 300, scalings: int = 4, beside: float = 1
) -> Problem:
    """A small sector loses most of its digits, and then cancels by 2^-24 again and again.

    In single precision the first loss makes it far too large, which would show. But each later
    one multiplies it by 1 plus noise of about that size, and such a product tends to zero.
    After each loss, `scalings` steps enlarge it to 1 again. The other sector has the size `beside`.
    """
    rng = field.rng
    small, start = 2 ** -rng.uniform(23, 25), 10 ** -rng.uniform(12.5, 13.5)
    turns = [field.unitary(2) for _ in range(rounds + 1)]
    arrays = [turns[0][1] + start * turns[0][0]]
    for number, turn in enumerate(turns):
        factor = (small if number else start) ** (-1 / scalings)
        arrays.append(np.outer(turn[0].conj(), [factor, 0]))
        arrays += [np.eye(2) * factor] * (scalings - 1)
        if number < rounds:
            arrays.append(np.outer([1, 0], turns[number + 1][1] + small * turns[number + 1][0]))
    arrays.append(np.array([10 ** min(digits - 12, -5.5), 0]))
    arrays = [np.pad(array, (0, 1)) for array in arrays]
    for array in arrays:  # A harmless sector, which is most of the value.
        array[(-1,) * array.ndim] = 1
    arrays[0][-1], arrays[-1][-1] = beside, 1 / beside
    bonds = len(arrays) - 1
    labels = [(0,), *((bond, bond + 1) for bond in range(bonds - 1)), (bonds - 1,)]
    return unsolved(list(zip(arrays, labels, strict=True)))


def shrunk_at_any_size(field: Field, digits: float) -> Problem:
    """The same sector, but far too small to show in any norm, or far larger than the rest."""
    rounds, beside = int(2 ** field.rng.uniform(2, 8)), 10 ** field.rng.uniform(-12, 12)
    return shrunk_by_noise(field, digits, rounds, int(field.rng.integers(1, 9)), beside)


def shrunk_within_a_pass(field: Field, digits: float) -> Problem:
    """The same in so few steps that the tensor need never be stored between them."""
    rounds, beside = int(field.rng.integers(3, 30)), 10 ** field.rng.uniform(0, 7)
    return shrunk_by_noise(field, digits, rounds, 1, beside)


def shrunk_first(field: Field, digits: float) -> Problem:
    """Noise first shrinks a small sector away. Only then does it lose its digits, within a pass."""
    rng = field.rng
    small, rows = 2 ** -rng.uniform(12, 22), 2 ** int(rng.integers(3, 11))
    losses = [*2 ** rng.uniform(23, 24, 30), 2 ** (digits + rng.uniform(26, 36))]
    copy, matrices = np.array([[1.0, 0, 0], [0, 1, 1], [0, 0, 0]]), []
    for loss in losses:
        subtract = np.array([[1, 0, 0], [0, 1 + 1 / loss, 0], [0, -1, 0]])
        matrices += [copy, subtract, *[np.diag([1, loss**0.125, 0])] * 8]
        matrices += [np.eye(3)] * int(rng.integers(23))
    first = np.eye(1, rows)[0]
    last = np.outer(first, [1, 10 ** -rng.uniform(4.6, 5.3) / small, 0])
    return unsolved(
        [
            (np.outer(first, [1, small, 0]) * _phases(field, 1), ("row", 0)),
            *((matrix, (step, step + 1)) for step, matrix in enumerate(matrices)),
            (last, ("row", len(matrices))),
        ]
    )


def lost_sector(
    field: Field, bits: float, rounds: int, steps: int, sector: float = 1e-4, total: int = 55
) -> Problem:
    """The answer loses a small sector at once, and a check's own noise shrinks it away.

    In each round the sector x becomes (x + x / loss) - x, and is then enlarged by the loss: in so
    many `steps` of their own, or with none in the subtraction. The first loss is of `total` bits,
    which are all, and the others are of about so many `bits`.
    """
    rng, matrices = field.rng, []
    copy = np.array([[1.0, 0, 0, 0], [0, 1, 1, 1], [0, 0, 0, 0], [0, 0, 0, 0]])
    for loss in 2.0**total, *2 ** rng.uniform(bits - 0.5, bits + 0.5, rounds):
        gain = 1 if steps else loss
        add = np.array([[1, 0, 0, 0], [0, 1, 0, 0], [0, 1 / loss, 0, 0], [0, 0, 0, 1]])
        subtract = np.array([[1, 0, 0, 0], [0, gain, 0, 0], [0, 0, 0, 0], [0, -gain, 0, 0]])
        enlarge = np.diag([1, loss ** (1 / max(steps, 1)), 1, 1])
        matrices += [copy, add, subtract, *[enlarge] * steps]
    first = np.array([1, sector * rng.uniform(1, 2), 0, 0]) * (1 if field.name == "real" else 1j)
    return unsolved(
        [
            (first, (0,)),
            *((matrix, (step, step + 1)) for step, matrix in enumerate(matrices)),
            (np.array([1.0, 1, 0, 0]), (len(matrices),)),
        ]
    )


def without_diagonals(problem: Problem) -> Problem:
    """The same terms, with the values of every second bond of a chain in reverse order.

    Harrow would move a diagonal matrix's weights into its neighbours. These stay where they are.
    """
    arrays = [
        np.flip(array, [k for k, label in enumerate(labels) if type(label) is int and label % 2])
        for array, labels in zip(problem.arrays, problem.inputs, strict=True)
    ]
    return replace(problem, arrays=[np.ascontiguousarray(array) for array in arrays])


def lost_at_the_last_bits(field: Field, digits: float) -> Problem:
    rng = field.rng
    rounds, steps = int(2 ** rng.uniform(1, 8.5)), int(rng.choice([0, 1, 2, 6]))
    return lost_sector(field, rng.uniform(48, 53), rounds, steps, 10 ** (digits - 11))


FAMILIES = {
    "short sums": short_sums,
    "sums of 16": partial(short_sums, terms=16),
    "equal entries": equal_entries,
    "shrunk by noise": shrunk_by_noise,
    "shrunk at any size": shrunk_at_any_size,
    "shrunk within a pass": shrunk_within_a_pass,
    "shrunk first": shrunk_first,
    "lost at the last bits": lost_at_the_last_bits,
}
