"""A symmetry is found from exact zeros, and only what it allows is stored and multiplied.

HARROW_SYMMETRIC_CASES sets the number of random networks.
"""

import os
import re
import signal
from collections import Counter

import numpy as np
import opt_einsum
import pytest
import symmray as sr

import harrow
from bench.memory import MemoryWatch
from bench.record_values import amplitude, density_matrix
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.standard import standard_workload
from bench.workloads.symmetric.circuits import HalfFilled, half_filled_amplitude
from bench.workloads.symmetric.night import symmetric_night
from bench.workloads.symmetric.states import SymmetricState, symmetric_norm

from .holding import held_job
from .support import (
    CORES,
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    contract,
    for_each_seed,
    submit,
)
from .symmetric import peps_norm, random_symmetric_network, random_symmetric_norm, symmetric_arrays
from .test_environments import steps_resumed_from

CASES = int(os.environ.get("HARROW_SYMMETRIC_CASES", 40))
CANCELLING_NORM = 109  # This seed's order loses five digits, which its estimate must cover.
SPIN = [-1, 0, 0, 1], [0, 1]
HUBBARD = [0, 1, 1000, 1001], [0, 1, 1000, 1001]


def with_numpy(arrays, inputs, output):
    inputs, output = [list(map(str, labels)) for labels in inputs], list(map(str, output))
    operands = (part for tensor in zip(arrays, inputs, strict=True) for part in tensor)
    return opt_einsum.contract(*operands, output, optimize="greedy")


def test_random_networks_agree_with_numpy_on_gangs_of_any_size(client):
    def check(seed):
        network, gang_size = random_symmetric_network(seed), seed // 8 % 5 + 1
        options = {"symmetry": True, "gang_size": gang_size}
        right = with_numpy(*network)
        got = client.submit(*network, **options).result(PATIENCE_SECONDS).value
        np.testing.assert_allclose(got, right, rtol=0, atol=1e-11 * abs(right).max())
        plan = harrow.plan(*network, nodes=gang_size, **options)
        return bool(plan.symmetry), plan.exchanges > 0

    kinds = Counter(for_each_seed(check, range(CASES), CORES))
    assert kinds[True, True] > CASES / 3 and kinds[True, False] > CASES / 10


@pytest.mark.parametrize(
    ("charges", "group", "flops", "memory"),
    [
        (([0, 0, 1, 1], [0, 1], 2), "Z2", 3, 1.9),
        (([0, 1, 2, 2], [0, 1, 2], 3), "Z3", 5, 2.7),
        (SPIN, "U(1)", 12, 5),
        (HUBBARD, "U(1) x U(1)", 60, 15),
    ],
)
def test_the_plan_names_the_group_and_saves_what_it_should(charges, group, flops, memory):
    network = peps_norm(5, 12, *charges)
    sparse, dense = harrow.plan(*network), harrow.plan(*network, symmetry=False)
    assert (sparse.symmetry, dense.symmetry) == (group, None)
    assert f"symmetry:    {group} and the mirror of a norm;" in str(sparse)
    assert flops * sparse.flops < dense.flops
    assert memory * 2**sparse.width < 2**dense.width


def test_a_tiny_entry_breaks_the_symmetry_and_flipped_spins_leave_z2():
    arrays, inputs, output = peps_norm(4, 6, *SPIN)
    flipped = [array[..., ::-1] if n in (18, 28) else array for n, array in enumerate(arrays)]
    assert harrow.plan(flipped, inputs, output, symmetry=True).symmetry == "Z2"
    arrays[18] = arrays[18] + 1e-300
    assert harrow.plan(arrays, inputs, output, symmetry=True).symmetry is None


def test_random_norms_store_half_of_their_entries_and_agree_with_numpy(client):
    def check(seed):
        network = random_symmetric_norm(seed)
        kets = len(network[0]) // 2
        path = [(ket, kets + ket) for ket in range(kets)]
        path += [(3 * kets + n - 2 if n > 1 else 2 * kets, 2 * kets + n) for n in range(1, kets)]
        options = {"symmetry": True, "gang_size": seed // 8 % 3 + 2, "optimize": path}
        right, tolerance = with_numpy(*network), 1e-9 if seed == CANCELLING_NORM else 1e-10
        result = client.submit(*network, tolerance=tolerance, **options).result(PATIENCE_SECONDS)
        allowed = min(result.error_estimate, 1e-10) if seed == CANCELLING_NORM else 1e-11
        np.testing.assert_allclose(result.value, right, rtol=0, atol=allowed * abs(right).max())
        plan = harrow.plan(*network, nodes=options["gang_size"], **options)
        return "mirror" in str(plan) and plan.exchanges > 0

    seeds = [*range(CASES * 3 // 4), CANCELLING_NORM]
    assert sum(for_each_seed(check, seeds, CORES)) > CASES / 4


def test_random_slices_agree_with_numpy(client):
    def check(seed):
        network = random_symmetric_network(seed)
        labels = sorted({label for own in network[1] for label in own})
        asked = [
            {"min_slices": 7},
            {"max_width": 3},
            {"sliced_indices": labels[seed % 5 :: 9] + network[2][:1]},
        ]
        options = {"symmetry": True, "gang_size": seed // 8 % 3 + 1, **asked[seed % 3]}
        plan = harrow.plan(*network, nodes=options["gang_size"], **options)
        if not plan.symmetry or plan.slices > 50:
            return False
        assert plan.slices >= options.get("min_slices", 1)
        assert plan.width <= options.get("max_width", np.inf)
        right = with_numpy(*network)
        got = client.submit(*network, **options).result(PATIENCE_SECONDS).value
        np.testing.assert_allclose(got, right, rtol=0, atol=1e-11 * abs(right).max())
        return plan.slices > 1

    assert sum(for_each_seed(check, range(CASES // 2), CORES)) > CASES / 5


def test_random_environments_agree_with_numpy(client):
    def check(seed):
        arrays, inputs, _ = random_symmetric_network(seed, closed=True)
        options = {"symmetry": True, "environments": True, "gang_size": seed // 8 % 4 + 1}
        options["min_slices"] = 3 if seed % 3 == 0 else 1
        result = client.submit(arrays, inputs, (), **options).result(PATIENCE_SECONDS)
        assert result.value == pytest.approx(with_numpy(arrays, inputs, ()), rel=1e-10)
        rng = np.random.default_rng(seed)
        for number, environment in enumerate(result.environments):
            # A dense direction, which sees the entries that the symmetry forbids too.
            direction = rng.normal(size=arrays[number].shape)
            right = with_numpy([*arrays[:number], direction, *arrays[number + 1 :]], inputs, ())
            error = abs((environment.value * direction).sum() - right)
            assert error <= 1e-10 * abs(environment.value).max()
        plan = harrow.plan(arrays, inputs, (), nodes=options["gang_size"], **options)
        return bool(plan.symmetry), plan.exchanges > 0

    kinds = Counter(for_each_seed(check, range(CASES * 3 // 4), CORES))
    assert kinds[True, True] > CASES / 5 and kinds[True, False] > CASES / 10


@pytest.mark.parametrize(
    ("group", "lattice", "open_sites"),
    [
        ("z2", Lattice("cylinder", 5, 8), 0),
        ("fermionic", Lattice("square", 6, 8), 0),
        ("u1", Lattice("square", 4, 6, (2, 3, 5)), 2),
        ("u1xu1", Lattice("square", 4, 6, (4,)), 0),
    ],
    ids=str,
)
def test_a_norm_has_the_same_bits_on_any_number_of_threads(group, lattice, open_sites):
    state = SymmetricState(group, lattice)
    value = density_matrix(state, open_sites)
    problem = symmetric_norm(state, value, np.random.default_rng(1), open_sites)
    one, several = (contract(problem, symmetry=True, threads=threads) for threads in (1, 3))
    assert_right(problem, one)
    assert np.array_equal(one.mantissa, several.mantissa)


def test_a_job_that_fits_only_in_slices_keeps_its_symmetry():
    network = peps_norm(5, 5, *SPIN, dtype=complex)
    plan = harrow.plan(*network, memory="28MiB", symmetry=True)
    assert plan.symmetry == "U(1)" and plan.slices > 1


def test_a_refusal_asks_only_for_the_nodes_that_the_symmetry_needs():
    network = peps_norm(7, 12, *SPIN)
    options = {"memory": "128MiB", "threads": 1, "search_threads": 1, "planning_seconds": 0.01}
    with pytest.raises(harrow.Refused) as refusal:
        harrow.plan(*network, nodes=4, **options)
    nodes = int(re.search(r"with its symmetry, (\d+) nodes", str(refusal.value))[1])
    assert harrow.plan(*network, nodes=nodes, **options).symmetry == "U(1)"


def test_an_energy_takes_far_fewer_flops_in_sectors(client):
    spins = [(1, 0), (0, 1)]
    state = sr.PEPS_fermionic_rand(
        "U1U1", 4, 3, bond_dim=4, phys_dim=4, site_charge=lambda site: spins[sum(site) % 2], seed=1
    )
    terms = sr.ham_fermi_hubbard_from_edges("U1U1", [((1, 0), (1, 1)), ((1, 2), (2, 2))], t=1, U=8)
    sparse, dense = (
        harrow.expectations(state, terms, client, symmetry=symmetry) for symmetry in (True, False)
    )
    np.testing.assert_allclose(sparse.value, dense.value, rtol=0, atol=1e-9)
    assert 5 * sparse.stats.flops < dense.stats.flops


def test_a_half_filled_circuit_multiplies_what_its_plan_says():
    circuit = HalfFilled(Grid(4, 4, 16))
    problem = half_filled_amplitude(circuit, amplitude(circuit), np.random.default_rng(1))
    plan = harrow.plan(problem.arrays, problem.inputs, problem.output, symmetry=True)
    result = contract(problem, symmetry=True)
    assert_right(problem, result)
    assert plan.symmetry == "U(1)"
    assert result.stats.flops == pytest.approx(2 * plan.flops, rel=0.1)


def test_tiles_that_are_cut_into_chunks_give_the_state_vectors_amplitude():
    problem = standard_workload("half-filled", 0, small=True).recipes[0].make(0)
    assert_right(problem, contract(problem))


@pytest.mark.usefixtures("in_doubles")
def test_the_check_sees_a_cancellation_and_an_underflow_in_sectors():
    arrays, inputs, output = peps_norm(3, 6, *SPIN)
    first, last = arrays[0], arrays[-1]
    inputs[0], inputs[-1] = [*inputs[0], "long"], [*inputs[-1], "long"]

    def with_weights(early, late):
        arrays[0], arrays[-1] = np.multiply.outer(first, early), np.multiply.outer(last, late)
        path = [(0, 1), *((len(arrays) + n - 2, n) for n in range(2, len(arrays)))]
        options = {"symmetry": True, "optimize": path}
        assert harrow.plan(arrays, inputs, output, **options).symmetry == "U(1)"
        return harrow.contract(arrays, inputs, output, **options)

    with pytest.raises(harrow.Inexact, match="cancellation"):
        with_weights([3.0, 7.0], [7.0, -3.0 + 1e-9])
    for number in 6, 10, 14, 20, 24, 28:  # One branch sinks to 1e-360 of the other, and returns.
        weights = [1.0, 1e-120 if number < 18 else 1e120]
        arrays[number] = np.multiply.outer(arrays[number], weights)
        inputs[number] = [*inputs[number], "long"]
    with pytest.raises(harrow.Inexact):
        with_weights([1.0, 1.0], [1.0, 1.0])


def test_a_job_that_fits_only_in_sectors_resumes_from_a_checkpoint_after_a_kill():
    [recipe] = [one for one in symmetric_night(0, False).recipes if one.name == "lattice-06"]
    problem = recipe.make(0)
    options = {"gang_size": 3, "verify": False}
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=0.05) as cluster:
        assert 16 * problem.cost.largest > 3 * 64 * 2**20
        client = cluster.client()
        nodes = client.nodes()
        with MemoryWatch(nodes) as watch:
            job = submit(client, problem, **options)

            def saved_in_the_bulk() -> list:
                # The log counts only whole operations, so this waits for a checkpoint between two.
                gangs = job.status().gangs
                return [g for g in gangs if g.checkpoint_step > 100 and g.checkpoint_step % 1 == 0]

            with held_job(nodes) as hold:
                [gang] = hold.advance_until(saved_in_the_bulk)
                [victim] = [node for node in nodes if node.id == gang.nodes[-1]]
                os.killpg(victim.pid, signal.SIGKILL)
            result = job.result(PATIENCE_SECONDS)
        assert len(gang.nodes) > 1 and result.stats.recoveries >= 1
        assert max(steps_resumed_from(cluster)) >= gang.checkpoint_step
        assert_right(problem, result)
        assert_within_caps(watch)


@pytest.mark.parametrize(
    ("inputs", "output"),
    [
        (["abc"], "cab"),
        (["bcd", "bcd"], ""),
        (["abc", "", "abc", "def", "def", ""], ""),
        (["abc", "def"], "abcdef"),
        (["ebz", "ebz", "cdz", "cdz"], "z"),
    ],
    ids=str,
)
def test_lone_tensors_scalars_and_separate_parts(inputs, output):
    sizes = {label: 67 if label == "a" else 3 for labels in inputs for label in labels}
    arrays = symmetric_arrays(np.random.default_rng(0), inputs, output, (0,), sizes)
    assert harrow.plan(arrays, inputs, output, symmetry=True).symmetry
    got = harrow.contract(arrays, inputs, output, symmetry=True).value
    np.testing.assert_allclose(got, with_numpy(arrays, inputs, output), rtol=1e-12)
