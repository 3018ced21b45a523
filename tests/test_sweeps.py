"""One job reads many numbers off one running tensor: readings, `powers` and `echo`."""

import json
import math
import os
import signal
from collections import Counter
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import quimb
import quimb.tensor as qtn
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

import harrow
from bench.memory import MemoryWatch

from .holding import held_job
from .support import PATIENCE_SECONDS, assert_within_caps, run_command
from .test_environments import steps_resumed_from

COUPLING = 0.4


def random_sweep(seed: int) -> tuple[list[np.ndarray], list[list[int]], list[list[int]]]:
    """Its bonds come and go, and some pass through tensors. Some readings share a cut."""
    random = np.random.default_rng(seed)
    sizes: list[int] = []
    inputs: list[list[int]] = []
    bonds: list[int] = []
    readings = []

    def fresh(count: int) -> list[int]:
        sizes.extend(random.choice([1, 2, 2, 3, 4], count).tolist())
        return list(range(len(sizes) - count, len(sizes)))

    def some(most: int) -> list[int]:
        return [int(bond) for bond in random.permutation(bonds)[: random.integers(most + 1)]]

    for reading in range(random.integers(2, 6)):
        for _ in range(random.integers(reading == 0, 9)):
            taken, passed = some(2), some(1)
            added = fresh(int(random.integers(min(4, 9 - len(bonds)) + 1)))
            inputs.append([*taken, *passed, *added])
            bonds = [bond for bond in bonds if bond not in taken] + added
        begin, link = len(inputs), fresh(1)
        parts = np.array_split(random.permutation(bonds).astype(int), random.integers(1, 5))
        inputs += [part.tolist() + link * int(random.integers(2)) for part in parts]
        readings.append([begin, len(inputs)])
    shapes = [[sizes[label] for label in labels] for labels in inputs]
    phase = 1j if seed % 2 else 0
    arrays = [np.array(random.normal(size=one) + phase * random.normal(size=one)) for one in shapes]
    return arrays, inputs, readings


def readings_by_numpy(
    arrays: list[np.ndarray], inputs: list[list[int]], readings: list[list[int]]
) -> list[complex]:
    values, trunk, done = [], list[int](), 0
    for begin, end in readings:
        trunk += range(done, begin)
        done, own = end, [*trunk, *range(begin, end)]
        running, labels = np.ones(()), list[int]()
        for place, leaf in enumerate(own):
            here = list(dict.fromkeys([*labels, *inputs[leaf]]))
            kept = [one for one in here if any(one in inputs[k] for k in own[place + 1 :])]
            left, right, out = ([*map(here.index, one)] for one in (labels, inputs[leaf], kept))
            running, labels = np.einsum(running, left, arrays[leaf], right, out), kept
        values.append(complex(running))
    return values


def ising_row(width: int) -> tuple[list[np.ndarray], list[list[Any]], list[Any], list[Any]]:
    """The bonds of one ring of spins, and those to the next ring."""
    bond = np.exp(COUPLING * np.array([[1.0, -1], [-1, 1]]))
    before, after = ([(side, k) for k in range(width)] for side in ("before", "after"))
    inputs = [[before[k], after[k]] for k in range(width)]
    inputs += [[after[k - 1], after[k]] for k in range(width)]
    return [bond] * len(inputs), inputs, before, after


def ising_logs(width: int, longest: int) -> list[float]:
    spins = 1 - 2 * (np.arange(2**width)[:, None] >> np.arange(width) & 1).astype(np.int8)
    ring = np.exp(COUPLING * (spins * np.roll(spins, 1, 1)).sum(1))
    vector, logs = np.ones(2**width), [width * math.log(2)]
    for _ in range(longest):
        for k in range(width):
            pairs = vector.reshape(2**k, 2, -1)
            vector = (math.exp(COUPLING) * pairs + math.exp(-COUPLING) * pairs[:, ::-1]).ravel()
        vector *= ring
        logs.append(logs[-1] + math.log(vector.sum() / 2**width))
        vector *= 2**width / vector.sum()
    return logs


@pytest.mark.parametrize("seed", range(40))
def test_each_reading_is_its_own_network(seed: int) -> None:
    arrays, inputs, readings = random_sweep(seed)
    result = harrow.contract(arrays, inputs, (), readings=readings, tolerance=1e-8)
    assert np.allclose(result.value, readings_by_numpy(arrays, inputs, readings), 1e-9, 0)


@pytest.mark.parametrize("seed", range(12))
def test_a_gang_reads_its_blocks_and_keeps_them(client: harrow.Client, seed: int) -> None:
    arrays, inputs, readings = random_sweep(seed)
    job = client.submit(arrays, inputs, (), readings=readings, gang_size=3, tolerance=1e-8)
    values = job.result(PATIENCE_SECONDS).value
    assert np.allclose(values, readings_by_numpy(arrays, inputs, readings), 1e-9, 0)


def test_all_lengths_of_a_ring_of_vertices_cost_little_more_than_the_longest() -> None:
    random, width = np.random.default_rng(0), 7
    inputs = [(f"b{k}", k, f"a{k}", (k + 1) % width) for k in range(width)]
    before, after = ([labels[side] for labels in inputs] for side in (0, 2))
    row = harrow.transfer(random.random((width, 4, 4, 4, 4)), inputs, before, after)
    ends = random.random((2, width, 4))
    scan, longest = row.powers(*ends, range(41)), row.powers(*ends, [40])
    assert float(scan[40] / longest[0]) == pytest.approx(1, rel=1e-12)
    assert scan.stats.flops < 1.3 * longest.stats.flops


def test_a_row_of_ising_bonds_takes_four_flops_for_each_spin() -> None:
    width, rows = 20, 10
    row, free = harrow.transfer(*ising_row(width)), [np.ones(2)] * width
    scan = row.powers(free, free, range(rows + 1), verify=False)
    assert scan.stats.flops < 1.05 * rows * 4 * width * 2**width


def test_lengths_beyond_the_range_of_doubles_are_bounded_in_one_run() -> None:
    row, free = harrow.transfer(*ising_row(14)), [np.ones(2)] * 14
    scan = row.powers(free, free, range(81))
    assert np.allclose(scan.log().real, ising_logs(14, 80), 0, 1e-10)
    assert (scan.assurance, scan.stats.runs) == ("bounded", 1)


def test_powers_follow_the_lengths_and_conjugate_nothing() -> None:
    random = np.random.default_rng(0)
    matrix, first, last = (
        random.normal(size=(*shape, 2)) @ [1, 1j] for shape in ((2, 3, 2, 3), (3, 2), (2, 3))
    )
    row = harrow.transfer(qtn.Tensor(matrix, "ABab"), "ab", "AB")
    lengths = [5, 0, 2, 5, 1]
    result = row.powers(qtn.Tensor(first, "ba"), qtn.Tensor(last, "AB"), lengths)
    powers = [np.linalg.matrix_power(matrix.reshape(6, 6), length) for length in lengths]
    assert np.allclose(result.value, [last.ravel() @ one @ first.T.ravel() for one in powers])


@pytest.mark.instant_and_queued
def test_a_reading_that_cancels_fails_alone_however_large_it_is(client: harrow.Client) -> None:
    # The second reading has lost five digits more than the tolerance allows, and is the largest.
    start, plain = np.array([1 / 3, 1 / 7]), np.array([1.0, -1])
    cancelling = 1e200 * np.array([3, -7 - 1e-10])
    arrays = [start, plain, cancelling, 1e-200 * np.eye(2), plain]
    inputs, readings = ["a", "a", "a", "ab", "b"], [[1, 2], [2, 3], [4, 5]]
    job = client.submit(arrays, inputs, (), readings=readings)
    result = client.job(job.id).result(PATIENCE_SECONDS)
    assert float(result[0]) == pytest.approx(4 / 21, rel=1e-14)
    assert float(result[2] * 1e200) == pytest.approx(4 / 21, rel=1e-14)
    assert 0 < result[2].error_estimate < 1e-10
    with pytest.raises(harrow.Inexact, match="1 lost digits, the first at place 1"):
        result[1]


def test_digits_that_the_trunk_loses_fail_only_the_later_readings() -> None:
    lossy = np.array([[3, 6], [-7 - 1e-10, -14 - 1e-10]])
    arrays = [np.array([1 / 3, 1 / 7]), np.ones(2), lossy, np.ones(2), np.eye(2), np.ones(2)]
    inputs = ["a", "a", "ab", "b", "bc", "c"]
    result = harrow.contract(arrays, inputs, (), readings=[[1, 2], [3, 4], [5, 6]])
    assert float(result[0]) == pytest.approx(10 / 21)
    for later in (1, 2):
        with pytest.raises(harrow.Inexact):
            result[later]


def kicks(qubits: int, field: float) -> QuantumCircuit:
    step = QuantumCircuit(qubits, global_phase=0.1)
    step.rx(field, range(qubits - 1))
    for qubit in range(qubits - 2):
        step.rzz(0.7, qubit, qubit + 1)
    step.cx(0, 2)
    step.swap(1, 3)
    return step


@pytest.mark.parametrize("start", ["0110101", kicks(7, 1.1)])
def test_echoes_match_a_state_vector(start: Any) -> None:
    steps = [kicks(7, 0.3 + time / 10) for time in range(6)]
    first = Statevector.from_label(start[::-1]) if isinstance(start, str) else Statevector(start)
    states = [first]
    for step in steps:
        states.append(states[-1].evolve(step))
    expected = [first.inner(state) for state in states]
    assert np.allclose(harrow.echo(start, steps, 6).value, expected, 1e-11, 0)
    assert np.allclose(harrow.echo(start, steps[0], 0).value, [1])


def test_an_echo_takes_quimb_circuits_and_gives_exact_zeros() -> None:
    step = qtn.Circuit(3)
    step.apply_gates([("X", 0), ("SWAP", 0, 1), ("S", 2)])
    assert np.allclose(harrow.echo("001", step, 4).value, [1, 0, 0, 0, 1])


def test_a_step_that_counts_on_its_start_is_refused() -> None:
    resets, initializes, measures = (QuantumCircuit(2, 2) for _ in range(3))
    resets.reset(0)
    initializes.initialize([0.6, 0.8], 0)
    measures.measure(0, 0)
    given = qtn.Circuit(psi0=qtn.MPS_computational_state("01"))
    for step in (resets, initializes, measures, given):
        with pytest.raises(harrow.Refused, match="a step must be made of gates"):
            harrow.echo("11", step, 2)


@pytest.mark.parametrize(
    ("inputs", "readings", "options", "complaint"),
    [
        (["a", "a", "a"], [[1, 3]], {}, "at least two readings"),
        (["a", "a", "a"], [[0, 1], [2, 3]], {}, "must begin at tensor 1"),
        (["a", "a", "a"], [[1, 2], [2, 9]], {}, "must end at 3"),
        (["ab", "a", "ab"], [[1, 2], [2, 3]], {}, "'b' is open at reading 0, which has no"),
        (["ab", "ab", "a"], [[1, 2], [2, 3]], {}, "'b' is open at reading 0, but no later"),
        (["a", "a", "a"], [[1, 2], [2, 3]], {"min_slices": 2}, "can have no environments"),
    ],
)
def test_bad_readings_are_refused(inputs: Any, readings: Any, options: Any, complaint: str) -> None:
    arrays = [np.ones([2] * len(labels)) for labels in inputs]
    with pytest.raises(harrow.Refused, match=complaint):
        harrow.contract(arrays, inputs, (), readings=readings, **options)


def test_a_sweep_that_does_not_fit_is_refused_with_its_need() -> None:
    free = [np.ones(2)] * 30
    with pytest.raises(harrow.Refused, match="the sweep does not fit"):
        harrow.transfer(*ising_row(30)).powers(free, free, range(4), memory="64MiB")


def test_the_command_saves_the_readings(tmp_path: Path) -> None:
    network, saved = tmp_path / "sweep.npz", tmp_path / "readings"
    structure = json.dumps({"inputs": [["a"]] * 3, "output": [], "size_dict": {"a": 2}})
    np.savez(network, network=structure, t0=[1.0, 2], t1=[1.0, 1], t2=[1.0, 3])
    run_command("plan", network, "--readings", "[[1,2],[2,3]]")
    run_command("run", network, "--readings", "[[1,2],[2,3]]", "--out-readings", saved)
    words = np.fromfile(saved, "<i8")
    assert np.ldexp(words[:2].view("<f8"), words[[4, 8]]).tolist() == [7, 3]
    assert words[[2, 3, -1]].tolist() == [0, 0, 8]


def test_a_killed_node_loses_no_reading() -> None:
    width, longest = 20, 40
    arrays, inputs, before, after = ising_row(width)
    free = [np.ones(2)] * width
    with harrow.LocalCluster(7, "64MiB", checkpoint_seconds=0.05) as cluster:
        client = cluster.client()
        nodes = client.nodes()
        row = harrow.transfer(arrays, inputs, before, after)
        network, readings = row.sweep(free, free, range(longest + 1))
        with MemoryWatch(nodes) as watch:
            job = client.submit(network, readings=readings, gang_size=3, name="scan")
            with held_job(nodes) as hold:
                [gang] = hold.advance_until(
                    lambda: [one for one in job.status().gangs if one.checkpoint_step > 300]
                )
                earlier = Counter(steps_resumed_from(cluster))
                # The first member also has the readings so far.
                [victim] = [node for node in nodes if node.id == gang.nodes[0]]
                os.killpg(victim.pid, signal.SIGKILL)
            result = client.job("scan").result(PATIENCE_SECONDS)
        since = Counter(steps_resumed_from(cluster)) - earlier
    assert since and min(since) >= gang.checkpoint_step
    assert np.allclose(result.log().real, ising_logs(width, longest), 0, 1e-10)
    assert_within_caps(watch)


def test_readings_may_be_an_array_but_not_empty(client: harrow.Client) -> None:
    network = [np.array([1.0, 2]), np.ones(2), np.array([1.0, 3])], ["a"] * 3, ()
    for where in (None, client):
        found = harrow.contract(*network, readings=np.array([[1, 2], [2, 3]]), client=where)
        assert found.value.tolist() == [3, 7]
        with pytest.raises(harrow.Refused, match="at least two readings"):
            harrow.contract(*network, readings=[], client=where)


def test_the_command_does_not_print_a_reading_for_the_means(tmp_path: Path) -> None:
    network = tmp_path / "sweep.npz"
    structure = json.dumps({"inputs": [["a"]] * 3, "output": [], "size_dict": {"a": 2}})
    np.savez(network, network=structure, t0=[1.0, 2], t1=[1.0, 1], t2=[1.0, 3])
    with pytest.raises(harrow.Refused, match="not yet its answer"):
        harrow.command.run("run", network, "--readings", "[[1,2],[2,3]]", "--legend", "[1]")


def test_lengths_that_the_call_reorders_are_not_given_to_whoever_asks_for_its_name(
    client: harrow.Client,
) -> None:
    row, ends = harrow.transfer([np.diag([2.0, 0])], ["ab"], "a", "b"), [np.ones(2)]
    row.powers(ends, ends, [1, 2, 2], client, name="rising")
    assert np.allclose(client.job("rising").result(PATIENCE_SECONDS).value, [2, 4, 4])
    for _ in range(2):
        falling = row.powers(ends, ends, [3, 1], client, name="falling", idempotency_key="falling")
        assert np.allclose(falling.value, [8, 2])
    with pytest.raises(harrow.HarrowError, match="part"):
        client.job("falling")


def test_a_quimb_row_takes_its_labels_by_keyword_and_kets_as_its_ends() -> None:
    network, ends = qtn.Tensor([[1.0, 2], [3, 4]], "ab"), ([quimb.up()], [quimb.down()])
    for row in (
        harrow.transfer(network, before="a", after="b"),
        harrow.transfer(network, "a", after="b"),
        harrow.transfer(network, "a", "b"),
    ):
        assert np.allclose(row.powers(*ends, [1, 2]).value, [2, 10])
    with pytest.raises(TypeError, match="before, after"):
        harrow.transfer([np.eye(2)], ["ab"], "a")


def test_bonds_in_no_order_are_refused() -> None:
    with pytest.raises(harrow.Refused, match="set has no order"):
        harrow.transfer([np.eye(2)] * 2, ["aA", "bB"], {"a", "b"}, {"A", "B"})


def test_a_start_may_be_booleans_and_other_objects_get_advice_that_works() -> None:
    state, step = qtn.MPS_computational_state("10"), qtn.Circuit.from_gates([("X", 1)])
    with pytest.raises(TypeError, match="psi0"):
        harrow.echo(state, step, 1)
    for start in (np.array([True, False]), qtn.Circuit(psi0=state)):
        assert np.allclose(harrow.evolve(start, step, 1, {"ZI": 1, "IZ": 2}).value, [1, -3])
    with pytest.raises(TypeError, match="no MPO"):
        harrow.evolve("10", step, 1, qtn.MPO_ham_heis(2))
