"""`transfer(...).eigenvalues`: each is right, or raises Inexact."""

import contextlib
import json
import math
import os
import signal
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch

from .holding import held_job
from .support import PATIENCE_SECONDS, assert_within_caps, run_command
from .test_environments import steps_resumed_from

CRITICAL = math.log(1 + math.sqrt(2)) / 2


def ising(width: int, coupling: float = CRITICAL) -> harrow.Transfer:
    bond = np.exp(coupling * np.array([[1.0, -1], [-1, 1]]))
    before, after = ([(side, k) for k in range(width)] for side in "ab")
    inputs = [(before[k], after[k]) for k in range(width)]
    inputs += [(after[k - 1], after[k]) for k in range(width)]
    return harrow.transfer([bond] * len(inputs), inputs, before, after)


def kaufman(width: int) -> list[float]:
    """ln of the three largest eigenvalues at the critical point, from width 4."""
    gamma = np.arccosh(2 - np.cos(np.pi * np.arange(2 * width) / width))
    even, odd = (width / 2 * math.log(2) + gamma[first::2].sum() / 2 for first in (1, 0))
    return [even, odd, even - 2 * gamma[1]]


def ring(sites: list[np.ndarray]) -> harrow.Transfer:
    """Each has the axes before, left, after and right."""
    width = len(sites)
    before, after = ([(side, k) for k in range(width)] for side in "ab")
    inputs = [(before[k], k, after[k], (k + 1) % width) for k in range(width)]
    return harrow.transfer(sites, inputs, before, after)


def matrix_of(sites: list[np.ndarray]) -> np.ndarray:
    row = sites[0]
    for site in sites[1:]:
        row = np.einsum("albm,cmdr->aclbdr", row, site)
        row = row.reshape(len(row) * len(site), sites[0].shape[1], -1, site.shape[3])
    return np.einsum("albl->ab", row)


def of_matrix(matrix: Any, k: int, **options: Any) -> harrow.Result:
    return harrow.transfer([np.asarray(matrix)], ["ab"], "a", "b").eigenvalues(k, **options)


def similar_to(matrix: np.ndarray) -> np.ndarray:
    rotation = np.linalg.qr(np.random.default_rng(0).normal(size=matrix.shape))[0]
    return rotation @ matrix @ rotation.T


def assert_are_the_largest(found: np.ndarray, matrix: np.ndarray) -> None:
    spectrum = list(np.linalg.eigvals(matrix))
    assert np.allclose(abs(found), sorted(np.abs(spectrum))[::-1][: len(found)], 1e-10, 0)
    for value in found:
        nearest = spectrum.pop(int(np.argmin(np.abs(np.array(spectrum) - value))))
        assert abs(nearest - value) <= 1e-10 * abs(value)


@pytest.mark.parametrize("width", [4, 9, 16])
def test_the_critical_ising_row_has_kaufmans_eigenvalues(width: int) -> None:
    result = ising(width).eigenvalues(3)
    assert np.allclose(result.log(), kaufman(width), 0, 1e-12)
    assert result.assurance == "measured"


def test_the_aklt_row_has_its_triplet() -> None:
    tensor = np.zeros((5, 2, 2, 2, 2))
    for bonds in np.ndindex(2, 2, 2, 2):
        tensor[(sum(bonds), *bonds)] = math.comb(4, sum(bonds)) ** -0.5
    sites = [np.einsum("suldr,sULDR->uUlLdDrR", tensor, tensor).reshape(4, 4, 4, 4)] * 4
    found = ring(sites).eigenvalues(5).value
    assert_are_the_largest(found, matrix_of(sites))
    assert np.allclose(found[1:4] / found[1], [1, 1, -1])


@pytest.mark.parametrize("gang_size", [None, 1, 3, 4])
@pytest.mark.parametrize("phase", [0, 1j])
def test_a_row_that_is_not_hermitian_matches_its_matrix(
    client: harrow.Client, gang_size: int | None, phase: complex
) -> None:
    random = np.random.default_rng(gang_size or 0)
    shapes = [(size, 2, size, 2) for size in (2, 3, 1, 11, 4, 2)]
    sites = [random.normal(size=one) + phase * random.normal(size=one) for one in shapes]
    options: dict[str, Any] = {"client": client, "gang_size": gang_size} if gang_size else {}
    assert_are_the_largest(ring(sites).eigenvalues(4, **options).value, matrix_of(sites))


def test_equal_eigenvalues_count_each_time_and_equal_moduli_have_an_order() -> None:
    wanted = [3, 3, 3, 3, 2, 2j, -2j, -2]
    matrix = np.diag([*np.real(wanted), *np.linspace(-1.9, 1.9, 92)])
    matrix[5, 6], matrix[6, 5] = 2, -2
    for k in (2, 5, 6, 8):
        assert np.allclose(of_matrix(similar_to(matrix), k).value, wanted[:k], 0, 1e-12)
    assert np.allclose(of_matrix(np.eye(50), 4).value, 1, 0, 1e-14)
    assert of_matrix([[-7.0]], 1).value.tolist() == pytest.approx([-7])


def test_the_ordered_phase_has_two_eigenvalues_that_no_double_tells_apart() -> None:
    first, second, third = ising(14, 1.5).eigenvalues(3, tolerance=1e-8).value
    assert second / first == pytest.approx(1, abs=1e-12) and abs(third / first) < 0.01


@pytest.mark.parametrize("seed", range(6))
def test_no_larger_eigenvalue_is_missed_among_many_of_about_one_modulus(seed: int) -> None:
    matrix = np.random.default_rng(seed).normal(size=(300, 300))
    result = of_matrix(matrix, 1, krylov_vectors=8)
    try:
        assert_are_the_largest(result.value, matrix)
    except harrow.Inexact:
        assert_are_the_largest(of_matrix(matrix, 1, krylov_vectors=60).value, matrix)


def test_a_small_residual_does_not_pass_a_sensitive_eigenvalue() -> None:
    matrix = np.diag([3.0, *[2] * 4, *np.linspace(0, 1, 45)])
    matrix[[1, 2, 3], [2, 3, 4]] = 1  # A rounding moves these four by its fourth root.
    result = of_matrix(similar_to(matrix), 2)
    assert complex(result[0]) == pytest.approx(3, abs=1e-12)
    with pytest.raises(harrow.Inexact, match="very sensitive"):
        result[1]


@pytest.mark.parametrize("others", [0, 300])
def test_a_sensitive_eigenvalue_that_roundings_shrink_is_not_overlooked(others: int) -> None:
    """A link of 1e-16 closes a chain of 8 states, whose eigenvalues then have the modulus 0.01."""
    for seed in range(30):
        rng = np.random.default_rng(seed)
        beside = [rng.uniform(0.97, 0.999), *rng.uniform(-0.5, 0.5, others)]
        matrix = np.diag([0] * 8 + beside) * 0.01
        matrix[:8, :8], matrix[7, 0] = np.eye(8, k=1), 1e-16
        with pytest.raises(harrow.Inexact):
            complex(of_matrix(matrix, 1)[0])


def test_a_long_jordan_block_is_right_or_raises() -> None:
    for value in np.random.default_rng(0).uniform(1, 2, 5):
        with contextlib.suppress(harrow.Inexact):
            found = complex(of_matrix(value * (np.eye(30) + 4e-10 * np.eye(30, k=1)), 1)[0])
            assert abs(found / value - 1) <= 1e-10


@pytest.mark.parametrize(
    ("size", "link", "option", "allowed"),
    [
        (200, 1.5e-10, "tolerance", 1e-10),
        (30, 4e-5, "tolerance", 1e-5),
        (30, 0.04, "tolerance", 0.01),
        (30, 4e-5, "atol", 1e-5),
        (30, 0.15, "atol", 0.01),
    ],
)
def test_a_complex_jordan_block_beside_other_eigenvalues_is_right_or_raises(
    size: int, link: float, option: str, allowed: float
) -> None:
    for seed in range(3):
        rng = np.random.default_rng(seed)
        value, phases = np.exp(1j * rng.uniform(0, 6)), np.exp(1j * rng.uniform(0, 6, size))
        matrix = np.diag([*[value] * size, 2, *rng.uniform(-0.5, 0.5, 40)])
        matrix[:size, :size] += link * phases * np.eye(size, k=1)
        result = of_matrix(matrix, 2, **{option: allowed})
        assert abs(complex(result[0]) - 2) <= allowed
        with contextlib.suppress(harrow.Inexact):
            assert abs(complex(result[1]) - value) <= allowed


@pytest.mark.parametrize("spacing", [0, 1e-13, 1e-10, 1e-8])
def test_a_crowd_of_eigenvalues_that_are_hardly_coupled_passes(spacing: float) -> None:
    spectrum = [*(1 - spacing * np.arange(6)), *np.linspace(-0.5, 0.5, 60)]
    gauge = np.random.default_rng(0).uniform(0.5, 2, len(spectrum))
    matrix = similar_to(np.diag(spectrum))
    for row in (matrix, matrix * gauge / gauge[:, None]):
        assert np.allclose(of_matrix(row, 6).value, spectrum[:6], 0, 1e-10)


def test_a_search_that_runs_out_of_products_keeps_only_what_it_has_settled() -> None:
    matrix = similar_to(np.diag([10, *np.linspace(0, 1, 400)]))
    for verify in (None, False):
        result = of_matrix(matrix, 3, most_products=60, verify=verify)
        assert complex(result[0]) == pytest.approx(10, abs=1e-12)
        with pytest.raises(harrow.Inexact, match="most_products"):
            result[1]


def test_a_converged_eigenvalue_does_not_pass_until_no_larger_one_can_be_left() -> None:
    matrix = np.diag([10.0, 1, 1, 0.5] * 20)  # It converges with the third product.
    with pytest.raises(harrow.Inexact):
        of_matrix(matrix, 1, most_products=4)[0]


def test_zeros_need_an_atol() -> None:
    with pytest.raises(harrow.Inexact):
        of_matrix(np.ones((40, 40)), 2)[1]
    assert np.allclose(of_matrix(np.ones((40, 40)), 3, atol=1e-9).value, [40, 0, 0], 0, 1e-9)
    assert of_matrix(np.zeros((40, 40)), 2).value.tolist() == [0, 0]


def test_a_row_may_pass_bonds_through_and_be_beyond_the_range_of_doubles() -> None:
    arrays = [np.array([[1.0, 2], [3, 7]]) * 2.0**900, np.array([2.0**900, -(2.0**899)])]
    result = harrow.transfer(arrays, ["ab", "a"], "ab", "ab").eigenvalues(3)
    assert np.allclose((result * 2.0**-900 * 2.0**-900).value, [-3.5, 2, -1.5])


@pytest.mark.parametrize(
    ("options", "complaint"),
    [
        ({"eigenvalues": 0}, "an integer from 1|above 0"),
        ({"eigenvalues": 3}, "1 to 2 eigenvalues"),
        ({"eigenvalues": None}, "must say how many"),
        ({"after": ["a"]}, "none twice"),
        ({"after": ["c"]}, "has size 3"),
        ({"after": ["d"]}, "no tensor has it"),
        ({"krylov_vectors": 5}, "from 6 to 96"),
        ({"most_products": 10**6}, "from 2 to 20000"),
        ({"min_slices": 2}, "no environments, path, slices"),
        ({"readings": [[0, 1], [1, 2]]}, "not both"),
    ],
)
def test_bad_searches_are_refused(options: dict[str, Any], complaint: str) -> None:
    options = {"eigenvalues": 1, "before": ["a"], "after": ["b"]} | options
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.contract([np.ones((2, 2, 3))], ["abc"], (), **options)


def test_a_basis_that_cannot_fit_is_refused() -> None:
    with pytest.raises(harrow.Refused, match="at least 8 vectors"):
        ising(30).eigenvalues(1, memory="1GiB")


def test_a_cluster_can_be_planned_for_whose_nodes_each_hold_an_eighth_of_a_vector() -> None:
    network, options = ising(30).search(3)
    plan = harrow.plan(network, nodes=512, memory="1GiB", **options)
    assert 8 * 11 < plan.min_nodes < 256 and plan.min_nodes_peak_bytes < 2**30


def test_the_command_gives_them_all(tmp_path: Path) -> None:
    network, saved = tmp_path / "row.npz", tmp_path / "eigenvalues.npy"
    structure = json.dumps({"inputs": [["a", "b"]], "output": [], "size_dict": {"a": 2, "b": 2}})
    np.savez(network, network=structure, t0=[[1.0, -2], [2, 1]])
    flags = ["--eigenvalues", "2", "--before", '["a"]', "--after", '["b"]']
    run_command("plan", network, *flags, "--picture", tmp_path / "plan.svg")
    run_command("run", network, *flags, "--out", saved)
    assert np.allclose(np.load(saved), [1 + 2j, 1 - 2j])


def test_a_killed_node_loses_no_eigenvalue() -> None:
    width = 19
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=0.05) as cluster:
        client = cluster.client()
        nodes = client.nodes()
        network, options = ising(width).search(2)
        with MemoryWatch(nodes) as watch:
            job = client.submit(network, **options, gang_size=3, name="gap")
            with held_job(nodes) as hold:
                [gang, *_] = hold.advance_until(
                    lambda: [one for one in job.status().gangs if one.checkpoint_step > 20 * width]
                )
                earlier = Counter(steps_resumed_from(cluster))
                # The first member also has the search's state.
                [victim] = [node for node in nodes if node.id == gang.nodes[0]]
                os.killpg(victim.pid, signal.SIGKILL)
            result = client.job("gap").result(PATIENCE_SECONDS)
        since = Counter(steps_resumed_from(cluster)) - earlier
    assert since and max(since) >= gang.checkpoint_step
    assert np.allclose(result.log(), kaufman(width)[:2], 0, 1e-12)
    assert_within_caps(watch)


def assert_are_eigenvectors(result: harrow.Result, matrix: np.ndarray) -> None:
    """The matrix has the axes before and after."""
    assert result.vectors is not None
    vectors = result.vectors.value.reshape(len(result), -1)
    assert np.allclose(vectors @ matrix, result.value[:, None] * vectors, 0, 1e-12 * abs(result[0]))
    assert np.allclose(np.linalg.norm(vectors, axis=1), 1, 0, 1e-14)
    assert np.allclose(vectors.real.max(1), abs(vectors).max(1), 0, 1e-14)


@pytest.mark.parametrize("gang_size", [None, 3])
@pytest.mark.parametrize("phase", [0, 1j])
def test_eigenvectors_of_a_row_that_is_not_hermitian(
    client: harrow.Client, gang_size: int | None, phase: complex
) -> None:
    random = np.random.default_rng(gang_size or 0)
    sizes = (2, 3, 1, 11, 4, 2)
    shapes = [(size, 2, size, 2) for size in sizes]
    sites = [random.normal(size=one) + phase * random.normal(size=one) for one in shapes]
    options: dict[str, Any] = {"client": client, "gang_size": gang_size} if gang_size else {}
    result = ring(sites).eigenvalues(4, vectors=True, tolerance=1e-9, **options)
    assert result.vectors is not None and result.vectors.shape == (4, *sizes)
    assert_are_eigenvectors(result, matrix_of(sites))


def test_the_leading_vector_of_a_blocked_row_gives_its_eigenvalue() -> None:
    width, row = 19, ising(19)
    result = row.eigenvalues(1, vectors=True)
    assert result.vectors is not None
    vector = result.vectors[0].value
    assert vector.real.min() > 0 and not vector.imag.any()
    start = harrow.network.as_network([vector.real], [[("a", k) for k in range(width)]], None)
    z = row.powers(start, [np.array([1.0, 0.3])] * width, [0, 1])
    assert float((z[1] / z[0]).log().real) == pytest.approx(kaufman(width)[0], abs=1e-11)


def test_a_multiplet_gives_its_vectors_only_if_it_is_whole() -> None:
    matrix = similar_to(np.diag([4, 3, 3, 3, *np.linspace(-1, 1, 96)]))
    whole = of_matrix(matrix, 4, vectors=True)
    assert_are_eigenvectors(whole, matrix)
    assert whole.vectors is not None
    assert np.allclose(whole.vectors.value @ whole.vectors.value.T, np.eye(4), 0, 1e-12)
    cut = of_matrix(matrix, 3, vectors=True)
    assert cut.vectors is not None and np.allclose(cut.value, [4, 3, 3])
    assert np.allclose(cut.vectors[0].value, whole.vectors[0].value, 0, 1e-12)
    with pytest.raises(harrow.Inexact, match="copies"):
        cut.vectors[1]


@pytest.mark.parametrize("gap", [1e-3, 1e-6, 1e-9, 1e-11])
@pytest.mark.parametrize("atol", [0, 1])
def test_the_vector_of_a_close_pair_is_right_or_raises(gap: float, atol: float) -> None:
    spectrum = np.array([1, 1 - gap, *np.linspace(-0.5, 0.5, 40)])
    matrix = np.diag(spectrum)
    matrix[0, 2:] = 0.25  # The first vector has known entries, and the second is a unit vector.
    first = np.array([1, 0, *0.25 / (1 - spectrum[2:])])
    vectors = of_matrix(matrix, 2, vectors=True, atol=atol).vectors
    assert vectors is not None
    for place, due in enumerate([first / np.linalg.norm(first), np.eye(42)[1]]):
        with contextlib.suppress(*[harrow.Inexact] * (gap < 1e-3 or atol > 0)):
            assert np.allclose(vectors[place].value, due, 0, 1e-10 * due.max())


def test_a_high_tolerance_does_not_mix_the_vectors_of_an_ordered_magnet() -> None:
    result = ising(8, 1.1).eigenvalues(2, vectors=True, tolerance=1e-4)
    assert 1e-8 < 1 - float((result[1] / result[0]).real) < 1e-6
    assert result.vectors is not None
    even, odd = result.vectors.value.reshape(2, -1)
    assert np.allclose(even, even[::-1], 0, 1e-4) and np.allclose(odd, -odd[::-1], 0, 1e-4)


def test_vectors_that_no_result_holds_are_refused() -> None:
    with pytest.raises(harrow.Refused, match="leave out `vectors`"):
        ising(25).eigenvalues(2, vectors=True)


def test_a_search_is_predicted_at_its_usual_products() -> None:
    network, options = ising(16).search(3)
    flops = harrow.plan(network, **options, verify=False).flops
    assert 1 / 3 < flops / ising(16).eigenvalues(3, verify=False).stats.flops < 3
