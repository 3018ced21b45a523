"""`harrow.moments`, and the cheaper ways of `expectations`."""

import functools
from typing import Any

import numpy as np
import pytest
import quimb
import quimb.tensor as qtn
from qiskit.quantum_info import Operator, Statevector

import harrow

from .test_evolution import ring
from .test_sweeps import kicks


def by_state_vector(vector: np.ndarray, matrices: dict[int, Any], order: int) -> list[complex]:
    applied, found = vector, []
    for _ in range(order + 1):
        found.append(np.vdot(vector, applied) / np.vdot(vector, vector))
        applied = sum(
            np.moveaxis(np.tensordot(matrix, applied, (1, axis)), 0, axis)
            for axis, matrix in matrices.items()
        )
    return found


@pytest.mark.parametrize(("order", "size"), [(1, 2), (4, 2), (4, 3), (7, 2)])
def test_any_one_site_terms_match_a_state_vector(
    client: harrow.Client, order: int, size: int
) -> None:
    random = np.random.default_rng(order)
    state = qtn.PEPS.rand(2, 4, bond_dim=2, phys_dim=size, seed=0, dtype="complex128")
    matrices = {axis: random.normal(size=(size, size, 2)) @ [1, 1j] for axis in (0, 2, 3, 5, 6)}
    terms = {state.sites[axis]: matrix for axis, matrix in matrices.items()}
    found = harrow.moments(state, terms, order, client if order == 4 else None)
    expected = by_state_vector(state.to_dense().reshape([size] * 8), matrices, order)
    assert np.allclose(found.value, expected, 1e-10, 0)


def test_a_cat_state_has_vanishing_odd_moments_and_a_sum_may_be_huge() -> None:
    cat = qtn.Circuit(30)
    cat.apply_gates([("H", 0), *(("CX", qubit, qubit + 1) for qubit in range(29))])
    total = {"I" * qubit + "Z" + "I" * (29 - qubit): 2.0**400 for qubit in range(30)}
    found = harrow.moments(cat, total)
    units = [functools.reduce(lambda one, _: one * 2.0**-400, range(n), found[n]) for n in range(5)]
    assert np.allclose([float(one) for one in units], [1, 0, 30**2, 0, 30**4], 1e-12, 1e-9)


def test_four_moments_cost_at_most_18_norms() -> None:
    state = qtn.PEPS.rand(7, 14, bond_dim=2, seed=3)
    norm = harrow.contract(state.make_norm(), output=(), verify=False)
    found = harrow.moments(state, dict.fromkeys(state.sites, "X"), verify=False)
    assert found.value.dtype == float
    assert found.stats.flops / found.stats.runs <= 18 * norm.stats.flops


def test_a_moment_that_misses_the_tolerance_raises() -> None:
    state = qtn.PEPS.rand(3, 3, bond_dim=2, seed=0)
    with pytest.raises(harrow.Inexact):
        harrow.moments(state, dict.fromkeys(state.sites, "Z"), tolerance=1e-17)[2]


@pytest.mark.parametrize(
    ("terms", "order", "complaint"),
    [({(0, 1): "ZZ"}, 4, "on one site"), ({0: "Z"}, 0, "from 1 to"), ({0: "Z"}, 2.5, "from 1 to")],
)
def test_bad_moments_are_refused(terms: Any, order: Any, complaint: str) -> None:
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.moments(qtn.MPS_rand_state(4, 2), terms, order)


def test_one_bond_costs_no_more_than_its_density_matrix() -> None:
    state, bond = qtn.PEPS.rand(16, 7, bond_dim=2, seed=0), ((5, 2), (5, 3))
    direct = harrow.contract(state.make_reduced_density_matrix(bond), output=None, verify=False)
    offered = harrow.expectations(state, {bond: quimb.ham_heis(2)}, verify=False)
    assert offered.stats.flops < 1.5 * direct.stats.flops


@pytest.mark.parametrize("options", [{}, {"min_slices": 2}])
def test_a_deep_circuit_is_evolved_once_if_it_can_be(options: dict[str, Any]) -> None:
    qubits = 14
    circuit = kicks(qubits, 1.1)
    for _ in range(8):
        circuit.compose(ring(qubits), inplace=True)
    random = np.random.default_rng(0)
    terms = {(qubit, 13 - qubit): random.normal(size=(4, 4)) for qubit in range(8)}
    found = harrow.expectations(circuit, terms, **options)
    state = Statevector(circuit)
    expected = [state.expectation_value(Operator(m), k[::-1]) for k, m in terms.items()]
    assert np.allclose(found.value, expected, 0, 1e-12)
    assert (found.stats.runs < len(terms)) == (not options)
