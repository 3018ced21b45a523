"""Networks and states of symmray's arrays, against symmray itself and against determinants.

HARROW_SYMMRAY_CASES sets the number of random networks.
"""

import os

import numpy as np
import pytest
import quimb.tensor as qtn
import scipy.linalg
import symmray as sr

import harrow
from harrow.network import as_network

from .support import PATIENCE_SECONDS

CASES = int(os.environ.get("HARROW_SYMMRAY_CASES", 24))
SYMMETRIES = ["Z2", "U1", "Z2Z2", "U1U1"]
A, B = sr.FermionicOperator("a"), sr.FermionicOperator("b")


def contract(*network, **options):
    return harrow.contract(*network, threads=1, verify=False, **options)


def random_state(seed, sites=6):
    """On a random graph, with random directions, and odd tensors."""
    rng = np.random.default_rng(seed)
    symmetry = SYMMETRIES[seed % 4]
    edges = {(int(rng.integers(site)), site) for site in range(1, sites)}
    edges |= {tuple(sorted(rng.permutation(sites)[:2].tolist())) for _ in range(rng.integers(8))}
    single = len(symmetry) == 2

    def charge(_):
        return int(rng.integers(2)) if single else tuple(rng.integers(2, size=2).tolist())

    for _ in range(1000):
        state = sr.TN_abelian_from_edges_rand(
            symmetry,
            sorted(edges),
            int(rng.integers(2, 4)),
            2 if single else 4,
            seed=rng,
            site_charge=charge,
            duals="random",
            fermionic=seed % 5 > 0,
            dtype="complex128" if seed % 3 else "float64",
        )
        if all(array.blocks for array in state.arrays) and state.contract().data.blocks:
            return state
    raise AssertionError("no charges that allow a state")


def in_full(tensor, network):
    """symmray drops the charges of a result that have no block."""
    indices = [
        holder.data.indices[holder.inds.index(label)]
        for label in tensor.inds
        for holder in network
        if label in holder.inds
    ]
    return tensor.data.copy_with(indices=tuple(indices)).to_dense()


def assert_close(got, right):
    assert np.any(right)
    np.testing.assert_allclose(got, right, rtol=0, atol=1e-11 * np.abs(right).max())


@pytest.mark.parametrize("seed", range(CASES))
def test_a_random_network_agrees_with_symmray(seed):
    rng = np.random.default_rng(seed)
    state = random_state(seed)
    network = state.make_norm() if rng.integers(2) else state
    tensors = [network.tensors[n] for n in rng.permutation(network.num_tensors)]
    network = qtn.TensorNetwork([t.transpose(*rng.permutation(t.inds).tolist()) for t in tensors])
    if rng.integers(2):
        network.drop_tags()
    output = rng.permutation(network.outer_inds()).tolist()
    right = network.contract(output_inds=output, optimize="greedy")
    assert_close(
        contract(network, output=output).value, in_full(right, network) if output else right
    )


def random_fermionic_norm(seed):
    """On a strip or a cylinder, perhaps with an open site. One in four is a near miss."""
    rng = np.random.default_rng(seed)
    symmetry = SYMMETRIES[seed % 4]
    charges = [0, 1] if len(symmetry) == 2 else [(1, 0), (0, 1)]
    edges = list(qtn.edges_2d_square(4, 3))
    edges += [((row, 0), (row, 2)) for row in range(4) if seed % 5 == 0]
    while True:
        state = sr.TN_fermionic_from_edges_rand(
            symmetry,
            edges,
            int(rng.integers(2, 4)) if len(symmetry) == 2 else 3,
            len(symmetry),
            seed=rng,
            site_charge=lambda site: charges[sum(site) % 2],
            duals="random",
            dtype="complex128" if seed % 3 else "float64",
        )
        opened = [state.site_ind(state.sites[n]) for n in rng.permutation(12)[: seed // 4 % 2]]
        bra = state.conj().reindex({label: label + "*" for label in opened})
        if rng.integers(4) == 0:
            blocks = bra.tensors[rng.integers(12)].data.blocks
            for sector in list(blocks)[:1]:
                blocks[sector] = blocks[sector] * rng.choice([-1, 1 + 1e-6])
        network, output = bra & state, [*opened, *(label + "*" for label in opened)]
        right = network.contract(output_inds=output, optimize="greedy")
        if np.any(right := in_full(right, network) if output else right):
            return network, output, right


@pytest.mark.queued
def test_random_fermionic_norms_are_halved_by_the_mirror_and_agree_with_symmray(client):
    def check(seed):
        network, output, right = random_fermionic_norm(seed)
        options = {"output": output, "symmetry": True, "gang_size": 3}
        assert_close(client.submit(network, **options).result(PATIENCE_SECONDS).value, right)
        plan = harrow.plan(network, nodes=3, **options)
        return "mirror" in str(plan) and plan.exchanges > 0

    assert sum(check(seed) for seed in range(CASES // 3)) >= CASES / 16


@pytest.mark.parametrize("seed", range(2))
def test_a_complex_fermionic_norm_has_a_real_form(seed):
    edges = qtn.edges_2d_square(8 + seed, 9 - seed)
    network = sr.TN_fermionic_from_edges_rand(
        "Z2",
        edges,
        2,
        2,
        seed=seed,
        site_charge=lambda s: s[0] % 2,
        duals="random",
        dtype="complex128",
    ).make_norm()
    assert harrow.plan(network, threads=1).form == "real"
    assert_close(contract(network).value, contract(network, symmetry=False).value)


@pytest.mark.parametrize("seed", range(1, 6))
def test_an_environment_gives_the_value_with_another_tensor_in_its_place(seed):
    network = random_state(seed, sites=4).make_norm()
    result = contract(network, environments=True)
    assert len(result.environments) == network.num_tensors
    rng = np.random.default_rng(seed)
    for number, environment in enumerate(result.environments):
        changed = network.copy(deep=True)
        array = changed.tensors[number].data
        array.apply_to_arrays(lambda block: block * rng.normal(size=block.shape))
        assert_close(np.sum(environment.value * array.to_dense()), changed.contract())


@pytest.mark.parametrize("seed", range(6))
def test_expectations_of_random_operators_agree_with_quimb(seed):
    state = random_state(seed)
    terms = {}
    for sites in (2,), (0, 1), (1, 0), (5, 2), (3, 5), (4, 0, 3):
        tensors = [(state[site], state.site_ind(site)) for site in sites]
        indices = [tensor.data.indices[tensor.inds.index(label)] for tensor, label in tensors]
        indices += [index.conj() for index in indices]
        terms[sites] = type(state[0].data).random(indices, seed=seed, dtype=state.dtype)
    bra = state.conj()
    right = [(bra | state.gate(term, sites)).contract() for sites, term in terms.items()]
    got = harrow.expectations(state, terms, threads=1)
    assert_close(got.value, np.array(right) / (bra | state).contract())


def two_site_operator(terms):
    bases = [((), (A.dag,)), ((), (B.dag,))]
    return sr.build_local_fermionic_array(terms, bases, "U1", index_maps=[[0, 1]] * 2)


def slater_state(length, width, cylinder):
    """A charge-density wave after a Gaussian gate on each bond, and its orbitals by site."""
    rng = np.random.default_rng(0)
    edges = list(qtn.edges_2d_square(length, width))
    edges += [((row, 0), (row, width - 1)) for row in range(length) if cylinder]
    state = sr.TN_fermionic_from_edges_rand(
        "U1", edges, {0: 1}, 2, site_charge=lambda site: sum(site) % 2, seed=1
    )
    for tensor in state:
        tensor.modify(data=tensor.data / tensor.data.norm())
    orbitals = np.eye(length * width)[:, [sum(site) % 2 == 1 for site in state.sites]]
    for edge in edges:
        g = scipy.linalg.expm(0.6 * rng.normal(size=(2, 2)))
        rows = [state.sites.index(site) for site in edge]
        orbitals[rows] = g @ orbitals[rows]
        terms = [(1, ()), (np.linalg.det(g) - np.trace(g) + 1, (A.dag, A, B.dag, B))]
        terms += [(g[i, j] - (i == j), ((A, B)[i].dag, (A, B)[j])) for i, j in np.ndindex(2, 2)]
        gate = two_site_operator(terms)
        state.gate_(gate, edge, contract="reduce-split", cutoff=1e-14, cutoff_mode="rel")
    return state, orbitals


@pytest.mark.parametrize("cylinder", [False, True])
def test_a_slater_determinant_has_its_norm_and_its_hopping_between_distant_sites(cylinder):
    state, orbitals = slater_state(4, 3, cylinder)
    overlap = orbitals.T @ orbitals
    assert_close(contract(state.make_norm()).value, np.linalg.det(overlap))
    green = orbitals @ np.linalg.solve(overlap, orbitals.T)
    pairs = [((1, 1), (2, 1)), ((0, 0), (2, 2)), ((3, 2), (1, 0))]
    hopping = dict.fromkeys(pairs, two_site_operator([(1.0, (A.dag, B))]))
    right = [green[state.sites.index(j), state.sites.index(i)] for i, j in pairs]
    assert_close(harrow.expectations(state, hopping, threads=1, tolerance=1e-8).value, right)


@pytest.mark.parametrize("layout", ["to_flat", "to_packed"])
def test_other_layouts_give_the_same(layout):
    network = sr.PEPS_fermionic_rand("Z2", 3, 2, 2, seed=1, site_charge=lambda s: s[1]).make_norm()
    right = network.contract()
    for tensor in network:
        tensor.modify(data=getattr(tensor.data, layout)())
    assert_close(contract(network).value, right)


def test_weights_on_a_bond_and_an_exponent_count():
    tensor = sr.PEPS_fermionic_rand("Z2", 2, 2, 4, seed=1)[0, 0]
    network = tensor.split(tensor.inds[:1], absorb=None, cutoff=0)
    network.exponent = 2
    assert network.num_tensors == 3
    assert_close(contract(network, output=tensor.inds).value, 100 * tensor.data.to_dense())


@pytest.mark.queued
def test_paths_are_over_the_given_tensors_although_signs_add_some(client):
    network = sr.PEPS3D_fermionic_rand("Z2", 2, 2, 3, 2, seed=1).make_norm()
    network.exponent = 1
    assert len(as_network(network, None, None).arrays) > network.num_tensors
    plan = harrow.plan(network)
    assert len(plan.ssa_path) == network.num_tensors - 1
    right = network.contract(optimize="greedy")
    for order in plan, plan.path, network.contraction_tree("greedy"):
        assert_close(client.submit(network, optimize=order).result().value, right)


def test_a_symmetry_does_not_keep_a_torus_from_a_good_order():
    edges = qtn.edges_2d_square(4, 6, cyclic=True)
    norm = sr.TN_fermionic_from_edges_rand(
        "Z2", edges, 2, 2, seed=0, dtype="complex128"
    ).make_norm()
    for seed in range(4):
        options = {"seed": seed, "threads": 1, "search_threads": 1}
        dense = harrow.plan(norm, symmetry=False, **options)
        assert harrow.plan(norm, **options).flops < 3 * dense.flops


@pytest.mark.parametrize("cylinder", [False, True])
def test_signs_do_not_mislead_the_planner(cylinder):
    edges = [*qtn.edges_2d_square(8, 16), *(((0, c), (7, c)) for c in range(16) if cylinder)]

    def plan(fermionic):
        state = sr.TN_abelian_from_edges_rand("Z2", edges, 2, 2, fermionic=fermionic, seed=1)
        network = state.make_norm()
        network.tensors[0].modify(apply=lambda data: 3 * data)  # Or bosons would use the mirror.
        return harrow.plan(network)

    bosons, fermions = plan(False), plan(True)
    assert fermions.width <= bosons.width + 1
    assert fermions.flops <= 1.5 * bosons.flops


def vector(dual, sizes=None, charge=1, label=None, kind=sr.U1FermionicArray):
    index = sr.BlockIndex(sizes or {0: 1, 1: 2}, dual=dual)
    labelled = {"label": label} if label else {}
    return kind.random([index], charge=-charge if dual else charge, seed=0, **labelled)


@pytest.mark.filterwarnings("ignore:This fermionic array")
@pytest.mark.parametrize(
    ("second", "labels", "message"),
    [
        (lambda: vector(True), "a", "tensor 1 has odd parity"),
        (lambda: vector(True, label="x"), "a", "tensor 1 and tensor 0 both have the label 'x'"),
        (lambda: vector(False, label="y"), "a", "tensor 1 and tensor 0 both have dual=False"),
        (lambda: vector(True, {0: 2, 1: 1}, label="y"), "a", "tensor 1 has 2 states of charge 0"),
        (lambda: vector(True, kind=sr.U1Array), "a", "tensor 1 is abelian U1"),
        (lambda: np.ones(3), "a", r"tensor 1 is a plain array.*to_dense"),
        (lambda: vector(True, label="y"), "b", "index 'a' of tensor 0 has no defined sign"),
    ],
)
def test_undefined_signs_and_charges_are_refused(second, labels, message):
    with pytest.raises(harrow.Refused, match=message):
        contract([vector(False, label="x"), second()], ["a", labels], "")


def test_a_plain_operator_on_a_symmetric_state_is_refused_and_the_reverse():
    with pytest.raises(harrow.Refused, match="the term on 0 must be a symmray array"):
        harrow.expectations(random_state(1), {0: np.eye(2)})
    number = sr.fermi_number_operator_spinless_local_array("Z2")
    with pytest.raises(harrow.Refused, match=r"the term on 0 is a symmray array.*to_dense"):
        harrow.expectations(qtn.MPS_rand_state(3, 2), {0: number})
