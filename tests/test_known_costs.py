"""Work that docs/known-issues.md says is wasted. Each test counts flops or runs, and no time."""

import numpy as np
import pytest

import harrow
from bench.accuracy import certified
from harrow.observables.sampling import _Chain

from .support import contract
from .test_luck_with_seeds import light_cone
from .test_sweeps import ising_row

IN_DOUBLES = {"threads": 1, "optimize": None, "precision": "double"}
known_issue = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see docs/known-issues.md"
)


@known_issue
def test_all_lengths_of_a_row_of_ising_bonds_cost_little_more_than_the_longest():
    row, free = harrow.transfer(*ising_row(18)), [np.ones(2)] * 18
    scan, longest = (row.powers(free, free, lengths, verify=False) for lengths in (range(41), [40]))
    assert scan.stats.flops < 1.3 * longest.stats.flops


@known_issue
def test_a_few_samples_of_a_shallow_circuit_need_no_result_larger_than_the_memory(monkeypatch):
    sizes, draw = [], _Chain.draw

    def noting_the_size(chain, block, result, jobs):
        sizes.append(result.mantissa.nbytes)
        draw(chain, block, result, jobs)

    monkeypatch.setattr(_Chain, "draw", noting_the_size)
    text = "qubit[24] q; h q[0];" + "".join(f"cx q[{i}], q[{i + 1}];" for i in range(23))
    harrow.sample(text, 6, seed=1, memory="64MiB")
    assert max(sizes) <= 64 * 2**20


def tiny_amplitude(seed):
    zero, random = certified.ZERO, np.random.default_rng(seed)
    gates = [(certified.haar_unitary(random, 4), pair) for pair in certified._bricks(16, 44)]
    circuit = certified.Circuit([zero] * 16, gates, [zero] * 15)
    last = contract(circuit.problem(), verify=True, **IN_DOUBLES).mantissa
    end = np.array([last[1], -last[0]]) + 4e-4 * last.conj()
    return circuit._replace(end=[*circuit.end, end / np.linalg.norm(end)]).problem()


@known_issue
def test_a_failed_proof_of_a_tiny_amplitude_costs_no_further_run(monkeypatch):
    monkeypatch.setenv("HARROW_TEST_EAGER_PROOFS", "1")
    problems = [tiny_amplitude(seed) for seed in range(3)]
    tried, untried = (
        sum(contract(one, **IN_DOUBLES, **options).stats.runs for one in problems)
        for options in ({}, {"probe": False})
    )
    assert tried <= untried


@known_issue
def test_a_light_cone_gets_a_good_plan_with_the_unluckiest_seed_that_we_know():
    inputs = light_cone(centre=62, steps=9)
    sizes = {label: 2 for labels in inputs for label in labels}
    assert harrow.plan(inputs, (), sizes, seed=71, memory="10GiB", threads=4).flops < 3e11
