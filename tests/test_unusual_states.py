"""Observables of states and circuits that are valid, but far from the usual ones."""

from unittest import mock

import numpy as np
import pytest
import quimb.tensor as qtn
import symmray as sr

import harrow
from harrow.observables.sweeps import plan_sweeps

CALLS = {
    "short": lambda state: harrow.expectations(state, {(0, 3): "ZZ"}),
    "long": lambda state: harrow.expectations(state, {(0, 1, 2, 3, 4): "XXXXX"}),
    "gradient": lambda state: harrow.energy_and_gradient(state, {0: "Z"}),
    "correlations": lambda state: harrow.correlations(state, "Z", "Z"),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_norm_that_underflows_is_not_called_zero(call):
    state = qtn.MPS_ghz_state(5)
    for site in range(4):
        gauge = 2.0 ** (np.array([300, -300]) * (-1) ** site)
        state[site].multiply_index_diagonal_(state.bond(site, site + 1), gauge)
        state[site + 1].multiply_index_diagonal_(state.bond(site, site + 1), 1 / gauge)
    with pytest.raises(harrow.Inexact) as alarm:
        CALLS[call](state)
    assert alarm.value.cause == "underflow"


def test_nor_is_one_whose_branches_are_far_apart_midway():
    site = np.einsum("ab,ap->abp", np.eye(2), [[0.8, 0.6], [0.6, -0.8]])
    sites = [site * [[1], [10 if number < 200 else 0.1]] for number in range(400)]
    state = qtn.MatrixProductState([sites[0].sum(0), *sites[1:-1], sites[-1].sum(1)])
    with pytest.raises(harrow.Inexact) as alarm:
        harrow.correlations(state, "Z", "Z", sites=[0])
    assert alarm.value.cause == "underflow"


def kicked_ising(side, **options):
    step = ["rx(0.7) q;"]
    for a, b in qtn.edges_2d_square(side, side):
        step.append(f"rzz(1.0) q[{a[0] * side + a[1]}],q[{b[0] * side + b[1]}];")
    text = "\n".join([f'OPENQASM 2.0; include "qelib1.inc"; qreg q[{side**2}];', *step * 3])
    middle = (side + 1) * (side // 2)
    return harrow.expectations(text, {middle: "Z"}, memory="1GiB", planning_seconds=1, **options)


def test_a_wide_circuit_costs_only_its_light_cone_at_a_tight_tolerance():
    narrow, wide = kicked_ising(9), kicked_ising(30, tolerance=1e-12)
    assert abs(wide.value - narrow.value) < 1e-12


@pytest.mark.parametrize("edges", [qtn.edges_2d_square(9, 9), qtn.edges_2d_hexagonal(6, 6)])
def test_sites_that_are_merely_numbered_take_few_jobs(edges):
    names = sorted({site for edge in edges for site in edge})
    numbers = dict(
        zip(names, np.random.default_rng(0).permutation(len(names)).tolist(), strict=True)
    )
    bonds = [(numbers[a], numbers[b]) for a, b in edges]
    neighbours = {n: {a + b - n for a, b in bonds if n in (a, b)} for n in numbers.values()}
    few, _ = plan_sweeps(bonds, neighbours, anchors=True)
    assert len(few) <= 7 and sorted(one for sweep in few for one in sweep.groups) == sorted(bonds)


@pytest.mark.parametrize("kind", [int, np.int64, "site {}".format])
def test_the_gradient_of_a_shuffled_strip_is_narrow_whatever_names_its_sites(kind):
    names = list(map(kind, np.random.default_rng(0).permutation(150)))
    edges = [tuple(names[3 * x + y] for x, y in edge) for edge in qtn.edges_2d_square(50, 3)]
    state = qtn.TN_from_edges_rand(edges, 2, 2, seed=1)
    terms = dict.fromkeys(sorted(edges), np.diag([1.0, -1, -1, 1]))
    widths = []

    def planned(network, **options):
        widths.append(harrow.plan(network, seconds=0.1).width)
        assert widths[-1] < 16
        return harrow.contract(network, **options)

    with mock.patch("harrow.observables.jobs.contract", planned):
        harrow.energy_and_gradient(state, terms)
    assert 4 < len(widths) < 10


def test_a_key_finds_its_jobs_from_a_processor_that_rounds_otherwise(client, monkeypatch):
    a, b = np.random.default_rng(0).normal(size=(2, 2, 2))
    circuit, state = (
        qtn.Circuit.from_gates([("H", 0), ("CX", 0, 1)]),
        qtn.MPS_rand_state(5, 2, seed=0),
    )

    def call():
        return [
            harrow.expectations(circuit, {0: a}, client, idempotency_key="cone").value,
            harrow.expectations(
                state, {(0, 1, 2, 3, 4): [a] * 5}, client, idempotency_key="long"
            ).value,
            harrow.correlations(state, a, b, client, sites=[0], idempotency_key="row").value[0],
        ]

    evening, norm = call(), np.linalg.norm
    monkeypatch.setattr(np.linalg, "norm", lambda *args, **kw: norm(*args, **kw) * (1 + 2.0**-50))
    assert np.array_equal(np.concatenate(call()), np.concatenate(evening))


PARITIES = [(0, 0), (1, 0)]


def test_fermions_are_sampled_at_the_cost_of_their_norm():
    state = sr.PEPS_fermionic_rand("Z2", 20, 3, bond_dim=2, phys_dim=2, seed=1)
    samples = harrow.sample(state, 200, 0, basis=PARITIES, memory="256MiB", planning_seconds=0.3)
    number = sr.fermi_number_operator_spinless_local_array("Z2")
    filling = harrow.expectations(state, {(site,): number for site in state.sites}).value
    assert not np.any(samples.sum(1) % 2) and np.abs(samples.mean(0) - filling).max() < 0.15


def test_their_amplitudes_take_a_few_tensors_for_each_site():
    state = sr.PEPS_fermionic_rand("Z2", 30, 3, bond_dim=2, phys_dim=2, seed=1)
    assert (
        len(harrow.amplitudes_network(state, np.ones((2, 90), int), basis=PARITIES).arrays) < 4 * 90
    )


def test_a_product_below_the_range_of_doubles_is_no_exact_zero():
    state = qtn.MPS_product_state([np.array([1e-30, 1])] * 6)
    found = harrow.expectations(state, {tuple(range(6)): [np.diag([1.0, 0])] * 6})
    assert found.value == 0 and found.error_estimate == np.inf


def test_samples_may_differ_in_probability_by_more_than_doubles_span():
    ordered, uniform = (
        qtn.MPS_product_state([one] * 140) for one in (np.eye(256)[0], np.ones(256) / 16)
    )
    means = harrow.sample(ordered + uniform, 8, seed=0).mean(1)
    assert set(np.round(means / 127.5)) == {0, 1} and not means[means < 100].any()


@pytest.mark.filterwarnings("ignore:This fermionic array has odd parity")
def test_an_operator_whose_sign_follows_its_labels_is_refused():
    state = sr.MPS_abelian_rand("Z2", 4, 2, fermionic=True, seed=1)
    kind = {"symmetry": "Z2", "index_maps": [[0, 1]] * 2, "duals": [False, True], "fermionic": True}

    def number(*labels):
        up, down = (
            sr.utils.from_dense(np.eye(2, k=k), charge=1, label=label, **kind)
            for k, label in zip((-1, 1), labels, strict=True)
        )
        return up @ down

    assert 0 < harrow.expectations(state, {0: number(None, None)}).value < 1
    for first in "a", None:
        with pytest.raises(harrow.Refused, match="how those are spelt"):
            harrow.expectations(state, {0: number(first, "b")})


@pytest.mark.parametrize("duals", [[True, True, True], [False, True, False], [True, False, True]])
def test_fermions_on_dual_sites_are_sampled_as_their_dense_vector_is(duals):
    two = {0: 1, 1: 1}
    tensors = [
        qtn.Tensor(
            sr.utils.get_rand("Z2", [two] * 3, [True, False, dual], seed=site, fermionic=True),
            [f"b{site}", f"b{(site + 1) % 3}", f"k{site}"],
            f"I{site}",
        )
        for site, dual in enumerate(duals)
    ]
    names = {"sites": range(3), "site_tag_id": "I{}", "site_ind_id": "k{}"}
    state = qtn.TensorNetwork(tensors).view_as(qtn.TensorNetworkGenVector, **names)
    dense = state.contract(output_inds=state.site_inds).data.to_dense()
    right = harrow.sample(qtn.MatrixProductState.from_dense(dense), 100, seed=0)
    assert np.array_equal(harrow.sample(state, 100, seed=0, basis=PARITIES), right)


@pytest.mark.parametrize(
    "numbers",
    [np.random.default_rng(0).permutation(120).reshape(40, 3), np.arange(36).reshape(6, 6)],
)
def test_a_gradient_on_numbered_sites_stays_as_narrow_as_the_lattice(numbers):
    bonds = [(int(numbers[a]), int(numbers[b])) for a, b in qtn.edges_2d_square(*numbers.shape)]
    state = qtn.TN_from_edges_rand(bonds, D=2, phys_dim=2, seed=1)
    terms = dict.fromkeys(bonds, np.diag([1.0, -1, -1, 1]))
    energy, _ = harrow.energy_and_gradient(state, terms, memory="1GiB", planning_seconds=0.3)
    assert energy.stats.flops < 5e9


def test_a_wide_circuit_may_start_from_any_product_state():
    def middle(side):
        circuit = qtn.Circuit(psi0=qtn.MPS_computational_state("1" * side**2))
        for _ in range(3):
            for qubit in range(side**2):
                circuit.rx(0.7, qubit)
            for a, b in qtn.edges_2d_square(side, side):
                circuit.rzz(1.0, a[0] * side + a[1], b[0] * side + b[1])
        options = {"memory": "1GiB", "planning_seconds": 1, "tolerance": 1e-12}
        return harrow.expectations(circuit, {(side + 1) * (side // 2): "Z"}, **options)

    assert abs(middle(24).value + kicked_ising(9).value) < 1e-12
