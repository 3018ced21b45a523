"""Families of trials from the dynamics of spins: quenches, annealing, echoes and noise.

Each takes the number of `digits` that it should lose to cancellation, and aims at that roughly.
"""

import itertools
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.random import Generator

from ..workloads.lossy import Field
from ..workloads.problem import Problem
from .plain_numpy import Tensor, in_double, unsolved

UP, DOWN = np.eye(2)
PLUS = np.ones(2) / np.sqrt(2)
X, Y, Z = np.array([[0.0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1.0, -1])
ZZ = np.kron(Z, Z)
GRIDS = [(3, 4), (2, 5), (3, 3), (1, 11), (2, 6)]


class Evolution:
    """A product state and the gates that act on it, in time order."""

    def __init__(self, starts: Sequence[np.ndarray]):
        self.sizes = [len(start) for start in starts]
        self.wires = list(range(len(starts)))  # By site: its last label.
        self.labels = itertools.count(len(starts))
        self.tensors: list[Tensor] = [(start, (wire,)) for wire, start in enumerate(starts)]

    def apply(self, matrix: np.ndarray, *sites: int) -> None:
        before = [self.wires[site] for site in sites]
        for site in sites:
            self.wires[site] = next(self.labels)
        shape = 2 * [self.sizes[site] for site in sites]
        self.tensors.append((matrix.reshape(shape), (*(self.wires[s] for s in sites), *before)))

    def apply_diagonal(self, matrix: np.ndarray, *sites: int) -> None:
        """As a tensor on the wires themselves, whose indices are then on many tensors."""
        diagonal = matrix.diagonal().reshape([self.sizes[site] for site in sites])
        self.tensors.append((diagonal, tuple(self.wires[site] for site in sites)))

    def apply_to_all(self, matrix: np.ndarray) -> None:
        for site in range(len(self.sizes)):
            self.apply(matrix, site)

    def overlap(self, ends: Sequence[np.ndarray | None]) -> Problem:
        """With a product state. A site whose end is None stays open."""
        pairs = list(zip(ends, self.wires, strict=True))
        closing = [(end, (wire,)) for end, wire in pairs if end is not None]
        return unsolved(self.tensors + closing, tuple(wire for end, wire in pairs if end is None))

    def amplitude_near(self, digits: float) -> Problem:
        """Of the basis state that is nearest to being `digits` below the largest."""
        state = np.abs(in_double(self.overlap([None] * len(self.sizes))).mantissa)
        distance = np.abs(np.log10(state / state.max() + 1e-99) + digits)
        bits = np.unravel_index(distance.argmin(), state.shape)
        return self.overlap([np.eye(size)[bit] for size, bit in zip(self.sizes, bits, strict=True)])


def exponential(hermitian: np.ndarray, factor: complex) -> np.ndarray:
    values, vectors = np.linalg.eigh(hermitian)
    return (vectors * np.exp(factor * values)) @ vectors.conj().T


def rotation(pauli: np.ndarray, angle: float) -> np.ndarray:
    """exp(-i angle P), for a product P of Pauli matrices."""
    return np.cos(angle) * np.eye(len(pauli)) - 1j * np.sin(angle) * pauli


def edges(rows: int, columns: int) -> list[tuple[int, int]]:
    sites = range(rows * columns)
    across = [(site, site + 1) for site in sites if (site + 1) % columns]
    return across + [(site, site + columns) for site in sites[:-columns]]


def brickwork(sites: int, layers: int) -> Iterator[tuple[int, int]]:
    for layer in range(layers):
        yield from ((site, site + 1) for site in range(layer % 2, sites - 1, 2))


def _grid(rng: Generator) -> tuple[int, list[tuple[int, int]]]:
    rows, columns = GRIDS[rng.integers(len(GRIDS))]
    return rows * columns, edges(rows, columns)


def _ising_quench(
    sites: int, bonds: list, steps: int, coupling: float, angle: float, diagonal: bool = False
) -> Evolution:
    """`coupling` and `angle` are the totals over all Trotter steps."""
    evolution = Evolution([UP] * sites)
    couple = evolution.apply_diagonal if diagonal else evolution.apply
    for _ in range(steps):
        for bond in bonds:
            couple(rotation(ZZ, coupling / steps), *bond)
        evolution.apply_to_all(rotation(X, angle / steps))
    return evolution


def return_amplitude(field: Field, digits: float, diagonal: bool = False) -> Problem:
    """<0|U|0> of the transverse-field Ising model, when the field has nearly flipped all spins."""
    rng, (sites, bonds) = field.rng, _grid(field.rng)
    left_over = 10 ** (-digits / sites)  # Of each spin's own amplitude.
    coupling = rng.uniform(0.1, 0.6) * left_over**2
    steps = rng.integers(10, 30)
    quench = _ising_quench(sites, bonds, steps, coupling, np.arccos(left_over), diagonal)
    return quench.overlap([UP] * sites)


def wide_quench(field: Field, digits: float) -> Problem:
    """The same on 3 x 5 spins, and on either side of the flip."""
    rng, left_over = field.rng, 10 ** (-digits / 15)
    angle = np.arccos(rng.choice([-1, 1]) * left_over)
    quench = _ising_quench(15, edges(3, 5), 12, rng.uniform(0.1, 0.4) * left_over**2, angle)
    return quench.overlap([UP] * 15)


def revival(field: Field, digits: float) -> Problem:
    """A rare outcome, after the field has turned weakly coupled spins a whole circle."""
    rng, (sites, bonds) = field.rng, _grid(field.rng)
    angle = np.pi + rng.uniform(-0.2, 0.2)
    quench = _ising_quench(sites, bonds, rng.integers(10, 25), rng.uniform(0.02, 0.1), angle)
    return quench.amplitude_near(digits)


def xxz_quench(field: Field, digits: float) -> Problem:
    """A spin spiral in the XXZ chain, projected on its own opposite at some of the sites."""
    rng, sites = field.rng, 10
    turns = rng.uniform(0, 0.5) * np.arange(sites)
    evolution = Evolution([np.array([np.cos(turn), np.sin(turn)]) for turn in turns])
    hamiltonian = np.kron(X, X) + np.kron(Y, Y) + rng.uniform(0.5, 1.5) * ZZ
    gate = exponential(hamiltonian, -1j * rng.uniform(0.001, 0.004))
    for pair in brickwork(sites, 40):
        evolution.apply(gate, *pair)
    for site, turn in enumerate(turns):
        evolution.apply(rotation(Y, -turn), site)
    return evolution.amplitude_near(digits)


def annealing(field: Field, digits: float) -> Problem:
    """The amplitude of an excited state, after a spin glass in random fields has been annealed."""
    rng, (sites, bonds) = field.rng, _grid(field.rng)
    couplings, fields = 0.2 * rng.standard_normal(len(bonds)), rng.choice([-1, 1], sites)
    evolution, step = Evolution([PLUS] * sites), rng.uniform(0.25, 0.4)
    for progress in np.linspace(0, 1, rng.integers(15, 30)):
        for bond, coupling in zip(bonds, couplings, strict=True):
            evolution.apply(rotation(ZZ, -step * progress * coupling), *bond)
        for site, strength in enumerate(fields):
            local = progress * strength * Z + (1 - progress) * X
            evolution.apply(exponential(local, 1j * step), site)
    return evolution.amplitude_near(digits)


def echo(field: Field, digits: float, open_sites: int = 0) -> Problem:
    """A random circuit, a slight kick and the circuit undone. The first spin is found flipped."""
    sites = field.rng.integers(6, 12)
    gates = [(field.unitary(4), pair) for pair in brickwork(sites, field.rng.integers(8, 24))]
    evolution = Evolution([UP] * sites)
    for gate, pair in gates:
        evolution.apply(gate, *pair)
    evolution.apply(rotation(Y, min(1, 10 ** (1 - digits))).real, sites // 2)
    for gate, pair in reversed(gates):
        evolution.apply(gate.conj().T, *pair)
    return evolution.overlap([DOWN, *[None] * open_sites, *[UP] * (sites - 1 - open_sites)])


def kicked_ising_echo(field: Field, digits: float) -> Problem:
    """Equal Floquet steps forwards, and backwards with a slightly different kick."""
    rng, sites = field.rng, 10
    coupling, kick, periods = rng.uniform(0.3, 0.8), rng.uniform(0.3, 0.8), rng.integers(5, 15)
    evolution = Evolution([UP] * sites)
    for _ in range(periods):
        evolution.apply_to_all(rotation(X, kick))
        for bond in edges(1, sites):
            evolution.apply(rotation(ZZ, coupling), *bond)
    for _ in range(periods):
        for bond in edges(1, sites):
            evolution.apply(rotation(ZZ, -coupling), *bond)
        evolution.apply_to_all(rotation(X, -kick * (1 + 0.3 * 10**-digits)))
    return evolution.overlap([DOWN, DOWN, *[UP] * (sites - 2)])


def excited_sector(field: Field, digits: float) -> Problem:
    """Imaginary time in the Ising paramagnet, from a state that is odd under flipping all spins."""
    rng, (sites, bonds) = field.rng, _grid(field.rng)
    starts = [PLUS] * sites
    starts[rng.integers(sites)] = Z @ PLUS
    evolution, steps = Evolution(starts), 20
    step, coupling = 1.4 * digits / steps, rng.uniform(0.05, 0.15)
    if field.name == "complex":  # A contour through complex time.
        step *= 1 + 0.5j
    for _ in range(steps):
        for bond in bonds:
            evolution.apply(exponential(ZZ, coupling * step), *bond)
        evolution.apply_to_all(exponential(X, step))
    return evolution.overlap([np.eye(2)[bit] for bit in rng.integers(2, size=sites)])


def noisy_circuit(field: Field, digits: float) -> Problem:
    """<Z> of one qubit, which decays as depolarising noise acts on the density matrix."""
    sites, layers = 5, 24
    identity, kept = np.eye(2).ravel(), 10 ** (-max(digits - 1, 0.1) / (2.5 * layers))
    noise = kept * np.eye(4) + (1 - kept) * np.outer(identity, identity) / 2
    evolution = Evolution([np.kron(UP, UP)] * sites)
    for pair in brickwork(sites, layers):
        gate = field.unitary(4).reshape(2, 2, 2, 2)
        evolution.apply(np.einsum("abcd,ABCD->aAbBcCdD", gate, gate.conj()), *pair)
        for site in pair:
            evolution.apply(noise, site)
    return evolution.overlap([identity, identity, Z.ravel(), identity, identity])


COMPLEX_FAMILIES: dict[str, Callable[[Field, float], Problem]] = {
    "quench": return_amplitude,
    "quench, diagonal gates": lambda field, digits: return_amplitude(field, digits, diagonal=True),
    "quench of 15 spins": wide_quench,
    "revival": revival,
    "XXZ quench": xxz_quench,
    "annealing": annealing,
    "kicked Ising echo": kicked_ising_echo,
}
FAMILIES_OF_BOTH_FIELDS: dict[str, Callable[[Field, float], Problem]] = {
    "echo": echo,
    "echo, open qubits": lambda field, digits: echo(field, digits, open_sites=3),
    "excited sector": excited_sector,
    "noisy circuit": noisy_circuit,
}
