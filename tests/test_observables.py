"""Every form of operator, on states and on circuits, against plain state vectors."""

import collections
import functools
import itertools
import re
from unittest import mock

import numpy as np
import pytest
import quimb
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.circuit.library import CXGate
from qiskit.circuit.random import random_circuit
from qiskit.quantum_info import Pauli, PauliList, SparsePauliOp, Statevector

import harrow
from bench.workloads.disguise import gaussian
from harrow import progress

PAULI = {letter: np.array(quimb.pauli(letter)) for letter in "IXYZ"}


def in_vector(vector, axes, matrix):
    moved = np.moveaxis(vector, axes, range(len(axes))).reshape(len(matrix), -1)
    return np.vdot(moved, matrix @ moved) / np.vdot(moved, moved)


def in_state(state, sites, matrix):
    order = list(state.sites)
    vector = np.array(state.to_dense()).reshape([state.phys_dim(site) for site in order])
    return in_vector(vector, [order.index(site) for site in sites], matrix)


def kron(factors):
    return functools.reduce(
        np.kron, [PAULI[one] if isinstance(one, str) else one for one in factors]
    )


def placed(shape, rows, columns):
    """Every translation of `shape` that fits."""
    moved = (
        tuple((row + down, column + right) for down, right in shape)
        for row, column in itertools.product(range(rows), range(columns))
    )
    return [sites for sites in moved if all(r < rows and c < columns for r, c in sites)]


J1_J2 = [((0, 0), (0, 1)), ((0, 0), (1, 0)), ((0, 0), (1, 1)), ((0, 1), (1, 0))]
PLAQUETTE = ((0, 0), (0, 1), (1, 1), (1, 0))
STATES = [
    qtn.PEPS.rand(3, 3, 2, seed=1, dtype="complex128"),
    qtn.MPS_rand_state(7, 3, seed=2, cyclic=True),
    qtn.TN_from_edges_rand(list(itertools.combinations("abcdef", 2))[::2], 2, 2, seed=3),
]


@pytest.mark.parametrize(
    ("shapes", "most"), [(J1_J2, 4), ([PLAQUETTE], 4), ([((0, 0), (0, 2))], 3)]
)
def test_short_range_terms_take_a_number_of_jobs_that_does_not_grow(shapes, most):
    rng = np.random.default_rng(0)
    for rows, columns in [(4, 9), (3, 5)]:
        state = qtn.PEPS.rand(rows, columns, 2, seed=0, dtype="complex128")
        terms = {
            sites: gaussian(rng, 2 ** len(sites), 2 ** len(sites))
            for shape in shapes
            for sites in placed(shape, rows, columns)
        }
        found = harrow.expectations(state, terms, verify=False)
        assert found.stats.runs <= most
    expected = [in_state(state, *term) for term in terms.items()]
    np.testing.assert_allclose(found.value, expected, atol=1e-10)


def test_plaquettes_give_the_bonds_and_diagonals_of_a_wide_strip_for_fewer_flops():
    state, rng = qtn.PEPS.rand(7, 10, 2, seed=0, dtype="complex128"), np.random.default_rng(0)
    terms = {sites: gaussian(rng, 4, 4) for shape in J1_J2 for sites in placed(shape, 7, 10)}
    found = harrow.expectations(state, terms)
    some = [sites for sites in terms if (3, 4) in sites]
    norm = harrow.contract(state.H | state)
    for sites in some:
        acted = state.gate(terms[sites], sites, contract=False)
        expected = (harrow.contract(state.H | acted) / norm).value
        assert found.value[list(terms).index(sites)] == pytest.approx(expected, abs=1e-10)
    assert len(some) == 8
    assert found.stats.flops < 150 * norm.stats.flops


def bonds_cut_by_a_sweep(network: harrow.Network, shape: tuple[int, int]) -> int:
    """At most, if it takes two rows at a time, and each operator together with its sites."""
    places = {f"k{x},{y}": (x, y) if shape[0] > shape[1] else (y, x) for x, y in np.ndindex(shape)}
    inputs = network.structure.inputs
    sites = [sorted({places[name] for _, name in labels if name in places}) for labels in inputs]
    leaders = {site: own[0] for own in sites if len(own) > 1 for site in own}
    groups: dict[tuple[int, int], set] = collections.defaultdict(set)
    for own, labels in zip(sites, inputs, strict=True):
        groups[leaders.get(own[0], own[0])] ^= set(labels)

    def widest_cut(shift: int) -> int:
        order = sorted(groups, key=lambda site: ((site[0] + shift) // 2, site[1], site[0]))
        return max(map(len, itertools.accumulate(map(groups.get, order), set.symmetric_difference)))

    return min(widest_cut(0), widest_cut(1))


@pytest.mark.parametrize("shape", [(8, 20), (20, 8)])
def test_diagonals_widen_a_strip_by_two_sites_whichever_way_it_lies(shape):
    """A cluster that refuses them is offered narrower jobs."""
    networks = []

    def submit(network, **options):
        networks.append(network)
        if len(networks) >= 4:
            raise harrow.Refused("too wide")
        return mock.Mock()

    terms = {sites: "ZZ" for diagonal in J1_J2[2:] for sites in placed(diagonal, *shape)}
    with pytest.raises(harrow.Refused):
        harrow.expectations(qtn.PEPS.rand(*shape, 2, seed=0), terms, mock.Mock(submit=submit))
    assert len(networks) == 5
    # The planner seeks the fastest order, which is not always the narrowest.
    fixed = {"whole_tensors": True, "memory": "192MiB", "threads": 1}
    for network in networks:
        widths = (harrow.plan(network, seed=seed, **fixed).width for seed in range(40))
        assert any(width <= 2 * (8 + 1 + 2) for width in widths)
        # A plan's width is that of one slice, so slices could make a wider network pass.
        assert bonds_cut_by_a_sweep(network, shape) <= 2 * (8 + 1 + 2)


@pytest.mark.parametrize("state", STATES)
def test_sparse_matrices_products_and_pauli_sums(state):
    rng, sites = np.random.default_rng(1), tuple(state.sites)
    product = [gaussian(rng, 2, 2) for _ in sites]
    strings = ["".join(rng.choice(list("IIXYZ"), len(sites))) for _ in range(5)] + [
        "I" * len(sites)
    ]
    terms = {
        sites[:2]: quimb.ham_heis(2, b=(0, 1, 0), sparse=True),
        sites[::-1]: product,
        sites[1:4]: product[:3],
        sites: strings[0],
    }
    matrices = [terms[sites[:2]].toarray(), *map(kron, list(terms.values())[1:])]
    expected = [in_state(state, *term) for term in zip(terms, matrices, strict=True)]
    np.testing.assert_allclose(harrow.expectations(state, terms).value, expected, atol=1e-10)

    weights = dict(zip(strings, gaussian(rng, 6), strict=True))
    total = sum(weight * in_state(state, sites, kron(one)) for one, weight in weights.items())
    assert harrow.expectations(state, weights).value == pytest.approx(total, abs=1e-10)


def test_mpos_and_pepos_also_on_a_cluster_and_when_they_vanish(client):
    chain = qtn.MPS_rand_state(6, 3, seed=0, dtype=complex) * 7
    mpo = qtn.MPO_rand(6, 3, seed=1, dtype=complex)
    mpo.exponent = 1.5
    pepo = qtn.PEPO.rand(3, 3, 2, seed=2, dtype=complex)
    for state, operator in [(chain, mpo), (STATES[0], pepo)]:
        expected = in_state(state, list(state.sites), np.array(operator.to_dense()))
        assert harrow.expectations(state, operator, client).value == pytest.approx(expected, 1e-10)
    real = qtn.MPS_rand_state(6, 3, seed=0)
    total_y = qtn.SpinHam1D()
    total_y += 1, "Y"
    assert abs(harrow.expectations(real, total_y.build_mpo(6)).value) < 1e-10


@pytest.mark.parametrize("seed", range(12))
def test_terms_in_a_random_circuit_agree_with_its_state_vector(seed):
    rng, circuit = np.random.default_rng(seed), random_circuit(6, 2, max_operands=3, seed=seed)
    if seed % 4 == 0:
        prepared = QuantumCircuit(6)
        prepared.initialize([0.6, 0, 0, 0.8j], [1, 4])
        circuit = prepared.compose(circuit)
    for _ in range(25):  # Many of these commute.
        name = rng.choice(["rzz", "rxx", "ryy", "rzx", "crz", "crx", "cry", "rx", "ry", "rz"])
        qubits = rng.choice(6, len(name) - 1, replace=False).tolist()
        getattr(circuit, name)(rng.normal(), *qubits)
    vector = Statevector(circuit).data.reshape([2] * 6).T
    terms = {(0,): "Z", (1,): "X", (2,): "Y", (5, 3): "XZ", (4, 0): gaussian(rng, 4, 4)}
    expected = [
        in_vector(vector, sites, kron(one) if isinstance(one, str) else one)
        for sites, one in terms.items()
    ]
    np.testing.assert_allclose(harrow.expectations(circuit, terms).value, expected, atol=1e-10)


def test_qiskits_paulis_keep_its_order_of_qubits_also_on_a_cluster(client):
    circuit = random_circuit(4, 5, seed=1)
    for operator in SparsePauliOp(["IXYZ", "ZZII", "IIII"], [0.5, -2, 1j]), Pauli("-iIIZX"):
        found = harrow.expectations(circuit, operator, client).value
        assert found == pytest.approx(Statevector(circuit).expectation_value(operator), abs=1e-10)


def test_a_circuit_far_too_wide_is_cut_to_its_light_cone_past_commuting_gates():
    qubits, kick, angle = 60, 0.4, 0.1
    circuit = QuantumCircuit(qubits)
    circuit.ry(kick, range(qubits))
    for pair in reversed(list(itertools.combinations(range(qubits), 2))):
        circuit.rzz(angle, *pair)
    each = np.cos(angle) + 1j * np.cos(kick) * np.sin(angle)
    found = harrow.expectations(circuit, {0: "X"}, memory="256MiB")
    assert found.value[0] == pytest.approx(np.sin(kick) * (each ** (qubits - 1)).real, abs=1e-10)


@pytest.mark.parametrize("excess", [0.5, 1e-7])
def test_a_gate_that_is_not_unitary_does_not_cancel(excess):
    circuit = qtn.Circuit(3, gate_contract=False)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit.apply_gate_raw(np.diag([1 + excess, 1]), [1])
    circuit.h(2)
    weight = (1 + excess) ** 2
    found = harrow.expectations(circuit, {0: "Z"}).value[0]
    assert found == pytest.approx((weight - 1) / (weight + 1), abs=1e-12)


@pytest.mark.parametrize("state", STATES)
def test_correlations_of_all_pairs_or_from_chosen_sites(state, client):
    rng, sites = np.random.default_rng(2), list(state.sites)
    a, b = gaussian(rng, 2, 2), gaussian(rng, 2, 2)
    expected = [
        [in_state(state, *(([i], a @ b) if i == j else ([i, j], np.kron(a, b)))) for j in sites]
        for i in sites
    ]
    np.testing.assert_allclose(harrow.correlations(state, a, b).value, expected, atol=1e-10)
    found = harrow.correlations(state, a, b, client, sites=sites[2:0:-1])
    np.testing.assert_allclose(found.value, expected[2:0:-1], atol=1e-10)


def test_correlations_that_vanish_raise_no_alarm_but_lost_digits_do():
    ghz = qtn.MPS_ghz_state(5)
    np.testing.assert_allclose(harrow.correlations(ghz, "X", "X").value, np.eye(5), atol=1e-10)
    state = qtn.MPS_rand_state(6, 3, seed=0)
    remainder = state - state * (1 - 1e-6)
    with pytest.raises(harrow.Inexact):
        harrow.correlations(remainder, "Z", "Z", sites=[0])
    for operator in "ZZZZZZ", qtn.MPO_ham_heis(6):
        with pytest.raises(harrow.Inexact):
            harrow.expectations(remainder, operator)


@pytest.mark.parametrize("state", [qtn.MPS_rand_state(3, 2, seed=0), QuantumCircuit(3)])
def test_an_operator_that_does_not_fit_is_refused_before_any_job(state):
    no_cluster = object()
    for terms in [
        {3: "Z"},
        {0: "Q"},
        {(0, 1): "Z"},
        {(0, 1): [np.eye(2), np.eye(3)]},
        {(0, 1): quimb.ham_heis(3, sparse=True)},
        {0: np.full((2, 2), np.nan)},
        {"ZZ": 1.0},
        qtn.MPO_ham_heis(4),
        qtn.MPO_ham_heis(3, S=1),
    ]:
        with pytest.raises(harrow.Refused):
            harrow.expectations(state, terms, no_cluster)
    with pytest.raises(harrow.Refused):
        harrow.correlations(state, np.eye(3), "Z", no_cluster)
    with pytest.raises(harrow.Refused):
        harrow.correlations(state, "Z", "Z", no_cluster, sites=[3])


def assert_is_gradient(state, terms, matrices, client=None):
    """Along a random direction for each site, against the derivative of the dense vector."""
    energy, gradient = harrow.energy_and_gradient(state, terms, client)
    order, rng = list(state.sites), np.random.default_rng(4)
    vector = np.array(state.to_dense()).reshape([2] * len(order))
    acted = 0
    for sites, matrix in matrices.items():
        axes, front = [order.index(site) for site in sites], range(len(sites))
        moved = matrix @ np.moveaxis(vector, axes, front).reshape(len(matrix), -1)
        acted += np.moveaxis(moved.reshape(vector.shape), front, axes)
    expected = np.vdot(vector, acted) / np.vdot(vector, vector)
    assert energy.value == pytest.approx(expected, abs=1e-10)
    for site in order:
        direction, moved = gaussian(rng, *state[site].shape), state.copy()
        moved[site].modify(data=direction)
        slope = np.vdot(np.array(moved.to_dense()), acted - expected * vector) / np.vdot(
            vector, vector
        )
        assert np.vdot(direction, gradient[site].value) == pytest.approx(slope, abs=1e-9)
    return energy


@pytest.mark.parametrize("state", STATES)
def test_the_gradient_of_any_terms(state):
    rng, sites = np.random.default_rng(3), tuple(state.sites)
    places = [*itertools.pairwise(sites), (sites[-1], sites[0]), sites[:1], sites[1:4]]
    matrices = {one: gaussian(rng, 2 ** len(one), 2 ** len(one)) for one in places}
    assert_is_gradient(
        state, matrices | {sites[:5]: "XYZZX"}, matrices | {sites[:5]: kron("XYZZX")}
    )


def test_a_heisenberg_gradient_takes_five_jobs_and_that_of_an_mpo_or_a_pauli_sum_agrees(client):
    state = qtn.PEPS.rand(3, 4, 2, seed=5, dtype="complex128")
    terms = dict.fromkeys(state.gen_bond_coos(), np.array(quimb.ham_heis(2)))
    assert assert_is_gradient(state, terms, terms, client).stats.runs <= 5 * 3
    chain, whole = (
        qtn.MPS_rand_state(3, 2, seed=6),
        {(0, 1, 2): np.array(quimb.ham_heis(3, cyclic=False))},
    )
    paulis = {string: 0.25 for p in "XYZ" for string in (f"{p}{p}I", f"I{p}{p}")}
    for terms in qtn.MPO_ham_heis(3), paulis:
        assert_is_gradient(chain, terms, whole)


def test_quimbs_hamiltonian_stands_for_its_terms():
    state, hamiltonian = qtn.MPS_rand_state(4, 2, seed=0), qtn.ham_1d_heis(4)
    values = harrow.expectations(state, hamiltonian).value
    assert np.array_equal(values, harrow.expectations(state, hamiltonian.terms).value)
    assert harrow.energy_and_gradient(state, hamiltonian)[0].value == pytest.approx(values.sum())


def test_an_operator_that_is_not_square_a_bad_tolerance_and_bad_sites_are_refused():
    state = qtn.MPS_rand_state(4, 2, seed=0)
    for shape in (2, 8), (16,), (16, 1):
        with pytest.raises(harrow.Refused, match="must be an operator on 4 states"):
            harrow.expectations(state, {(0, 1): np.ones(shape)})
    for tolerance in -1, "x":
        with pytest.raises(harrow.Refused, match=f"not negative, not {tolerance!r}"):
            harrow.expectations(state, {0: "Z"}, tolerance=tolerance)
    for sites in 2, [[0]]:
        with pytest.raises(harrow.Refused, match="must be a list of the state's sites"):
            harrow.correlations(state, "Z", "Z", sites=sites)


def test_the_gradient_of_an_eigenstate_raises_no_alarm_but_lost_digits_do():
    terms = dict.fromkeys(itertools.pairwise(range(6)), kron("ZZ"))
    assert_is_gradient(qtn.MPS_ghz_state(6), terms, terms)
    state = qtn.MPS_rand_state(6, 3, seed=0)
    with pytest.raises(harrow.Inexact):
        harrow.energy_and_gradient(state - state * (1 - 1e-6), terms)


@pytest.mark.parametrize("on_cluster", [False, True])
def test_all_jobs_of_a_call_share_one_bar(client, on_cluster, capsys, monkeypatch):
    monkeypatch.setattr(progress, "QUIET_SECONDS", 0)
    where = client if on_cluster else None
    harrow.correlations(STATES[1], "Z", "Z", where, sites=[0, 1, 2], progress=True)
    shown = capsys.readouterr().err
    percentages = list(map(int, re.findall(r"\] (\d+)% job \d of 4", shown)))
    assert percentages == sorted(percentages)
    assert len(percentages) == shown.count("%")
    assert on_cluster or percentages == [0, 25, 50, 75]
    assert len(re.findall("\r +\r", shown)) <= 1, "it is erased only at the end"


@pytest.mark.parametrize("size", [1e-170, 1e160])
def test_correlations_beyond_the_range_of_doubles_are_refused(size):
    with pytest.raises(harrow.Refused, match="range of doubles"):
        harrow.correlations(qtn.MPS_ghz_state(3), size * np.eye(2), size * np.eye(2))


@pytest.mark.parametrize("operator", [Pauli("XZ"), SparsePauliOp(["XZ", "IX"]), CXGate()])
def test_a_term_of_qiskits_has_its_qubit_0_on_the_first_site(operator):
    circuit = QuantumCircuit(3)
    circuit.ry(0.4, 0)
    circuit.ry(1.3, 2)
    due = Statevector(circuit).expectation_value(operator, [2, 0])
    assert harrow.expectations(circuit, {(2, 0): operator}).value == pytest.approx([due])


def test_a_pauli_sum_may_keep_phases_in_its_strings():
    terms = SparsePauliOp(PauliList(["-ZI", "iIZ"]), [1, 2], ignore_pauli_phase=True)
    assert harrow.expectations(QuantumCircuit(2), terms).value == pytest.approx(-1 + 2j)


def test_a_term_whose_axes_are_for_another_order_of_sites_is_refused():
    state = qtn.MPS_product_state([np.ones(2), np.ones(3)])
    term = np.eye(6).reshape(2, 3, 2, 3)
    assert harrow.expectations(state, {(0, 1): term}).value == pytest.approx([1])
    with pytest.raises(harrow.Refused, match=r"sites need \(3, 2, 3, 2\)"):
        harrow.expectations(state, {(1, 0): term})


@pytest.mark.parametrize("spins", ["++++", "+0-1"])
def test_an_mpo_whose_energy_is_zero_has_a_gradient(spins):
    state = qtn.MPS_computational_state(spins)
    energy, gradient = harrow.energy_and_gradient(state, qtn.MPO_ham_ising(4))
    assert abs(energy) < 1e-14
    vectors = [state[site].data.ravel() for site in range(4)]
    z = [0, *(vector @ PAULI["Z"] @ vector for vector in vectors), 0]
    for site, vector in enumerate(vectors):
        due = (z[site] + z[site + 2]) * (PAULI["Z"] @ vector - z[site + 1] * vector) / 4
        assert gradient[site].value.ravel() == pytest.approx(due, abs=1e-14)


@pytest.mark.parametrize("form", ["lists", "grouped", "qiskit"])
def test_axes_for_another_order_of_sites_are_refused_in_any_form(form):
    from qiskit.quantum_info import Operator

    state = qtn.MPS_product_state([np.arange(1.0, size + 1) for size in (2, 2, 3)])
    six, twelve = (np.diag([0, 0, 1.0] * times) for times in (2, 4))  # Is the last site in state 2?
    sites, operator = {
        "lists": ((1, 2), six.reshape(2, 3, 2, 3).tolist()),
        "grouped": ((0, 1, 2), twelve.reshape(4, 3, 4, 3)),
        "qiskit": ((2, 1), Operator(six, (3, 2), (3, 2))),
    }[form]
    assert harrow.expectations(state, {sites: operator}).value == pytest.approx([9 / 14])
    with pytest.raises(harrow.Refused, match="its sites need"):
        harrow.expectations(state, {sites[::-1]: operator})


def test_a_mask_is_not_taken_for_the_sites_0_and_1():
    with pytest.raises(harrow.Refused, match="list of the state's sites"):
        harrow.correlations(qtn.MPS_rand_state(4, 2), "Z", "Z", sites=np.arange(4) > 1)


def test_a_masked_configuration_is_refused():
    table = np.ma.masked_equal([[0, 1, 0]], 1)
    for form in table, iter(table):
        with pytest.raises(harrow.Refused, match="a whole number for each"):
            harrow.amplitudes(qtn.MPS_rand_state(3, 2), form)


def test_an_mpo_that_is_not_finite_is_refused_before_the_norm_is_computed():
    operator = qtn.MPO_identity(3)
    operator[1].modify(data=operator[1].data * np.nan)
    with pytest.raises(harrow.Refused, match="the operator is not finite"):
        harrow.expectations(qtn.MPS_rand_state(3, 2), operator)


@pytest.mark.instant_and_queued
def test_a_key_reused_for_other_terms_cancels_no_job_of_the_first_call(client):
    state, key = qtn.MPS_rand_state(12, 2, seed=0), "for other terms"
    shared = {(site, site + 2): "ZZ" for site in (0, 3, 6, 9)}  # They make the first job.
    harrow.expectations(state, shared | {(1, 3): "ZZ"}, client, idempotency_key=key)
    with mock.patch.object(harrow.Job, "cancel") as cancel:
        with pytest.raises(harrow.Refused, match="use a new key"):
            harrow.expectations(state, shared | {(4, 6): "ZZ"}, client, idempotency_key=key)
        cancel.assert_not_called()
