"""The physical night's references against a plain numpy contraction, at widths that it affords."""

import hashlib
import json
from collections.abc import Hashable
from dataclasses import replace
from functools import cache

import numpy as np
import pytest

from bench.workloads.lattice import Lattice
from bench.workloads.physical import transfer
from bench.workloads.physical.cells import (
    FOLDER,
    VALUES_FILE,
    Cell,
    Classical,
    Evolved,
    Published,
    unit_cell,
)
from bench.workloads.physical.circuits import Evolution, return_amplitude
from bench.workloads.physical.free_fermions import free_amplitude, ising_partition_function
from bench.workloads.physical.night import HEISENBERG, SHAPES, physical_job, physical_night
from bench.workloads.physical.simple_update import simple_update
from bench.workloads.physical.state_vector import evolved_amplitudes
from bench.workloads.physical.strips import Strip, strip_problem
from bench.workloads.physical.transfer import swept_values
from bench.workloads.physical.wide import WIDE_OPENED, WIDE_SHAPES
from bench.workloads.problem import Problem
from bench.workloads.standard import night

from .networks import contract_with_numpy

QUENCH = Evolved("ising", 3.04, 0.4)
STRIPS = {
    "ground": Strip(Lattice("square", 3, 6, (3,)), HEISENBERG),
    "cylinder": Strip(Lattice("cylinder", 3, 6), Evolved("paramagnet", 3.5)),
    "honeycomb": Strip(Lattice("honeycomb", 4, 6, (3,)), Evolved("xxz", 0.5, 0.8)),
    "quench": Strip(Lattice("square", 4, 6), QUENCH),
    "overlap": Strip(Lattice("square", 4, 6), QUENCH, Evolved("ising", 2.8, 0.4)),
    "ipeps": Strip(Lattice("square", 3, 6, (3,)), Published()),
    "ising": Strip(Lattice("square", 8, 6), Classical(1)),
    "potts": Strip(Lattice("square", 5, 6, (3,)), Classical(1)),
}
CIRCUITS = {
    name: replace(shape, rows=min(shape.rows, 3), columns=9 // min(shape.rows, 3), steps=12)
    for name, (shape, _) in SHAPES.items()
    if isinstance(shape, Evolution)
}


@cache
def cells_of(name: str) -> list[Cell]:
    strip = STRIPS[name]
    return [
        (simple_update if isinstance(state, Evolved) else unit_cell)(state, strip.lattice)
        for state in (strip.ket, strip.bra)
        if state
    ]


def with_length(strip: Strip, length: int) -> Strip:
    return replace(strip, lattice=replace(strip.lattice, length=length))


def in_order(problem: Problem, layers: int) -> Problem:
    """Takes a tensor from each layer in turn, and the padding just after its host."""
    count = len(problem.arrays) // layers
    places: dict[Hashable, int] = {}
    keys = []
    for tensor, labels in enumerate(problem.inputs):
        padding = len(labels) == 2 and labels[0] in places and "pad" in str(labels[0])
        keys.append(places[labels[0]] if padding else tensor % count)
        places |= dict.fromkeys(labels, keys[-1])
    order = sorted(range(len(keys)), key=keys.__getitem__)
    arrays, inputs = ([items[t] for t in order] for items in (problem.arrays, problem.inputs))
    return replace(problem, arrays=arrays, inputs=inputs)


def strip_of(name: str, opened: int = 0, tensors: int = 0) -> Problem:
    strip, cells = STRIPS[name], cells_of(name)
    [swept] = swept_values([strip], cells, opened)
    problem = strip_problem(strip, cells, swept.value, np.random.default_rng(1), opened, tensors)
    return in_order(problem, 1 if strip.classical else 2)


@pytest.mark.parametrize(
    ("name", "opened", "tensors"),
    [(name, opened, 0) for name in STRIPS for opened in (0, 2)]
    + [("cylinder", 2, 100), ("overlap", 0, 220), ("ising", 0, 240)],
)
def test_a_strip_matches_a_plain_contraction(name, opened, tensors, monkeypatch):
    monkeypatch.setattr(transfer, "CHUNK", 16)
    problem = strip_of(name, 0 if STRIPS[name].classical else opened, tensors)
    assert len(problem.arrays) == tensors or not tensors
    assert problem.reference.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize("name", STRIPS)
def test_the_forecast_of_a_long_strip_matches_all_its_rows(name, monkeypatch):
    strip = with_length(STRIPS[name], 200)
    opened = 0 if strip.classical else 2
    [forecast] = swept_values([strip], cells_of(name), opened)
    monkeypatch.setattr(transfer, "SETTLED", 0)
    [whole] = swept_values([strip], cells_of(name), opened)
    assert forecast.rows < whole.rows == 200
    assert whole.value.error_of(forecast.value.mantissa, forecast.value.exp2) < 1e-12


def test_the_closed_form_of_the_ising_model_matches_its_rows():
    [swept] = swept_values([with_length(STRIPS["ising"], 60)], cells_of("ising"))
    value = ising_partition_function(8, 60, Classical(1).root_weight(2) ** 2)
    assert value.error_of(swept.value.mantissa, swept.value.exp2) < 1e-13


@pytest.mark.parametrize("name", CIRCUITS)
def test_a_circuit_matches_a_plain_contraction(name):
    circuit = CIRCUITS[name]
    opened = 0 if circuit.free else 3
    value = free_amplitude(circuit) if circuit.free else evolved_amplitudes(circuit, opened)
    problem = return_amplitude(circuit, value, opened)
    assert value.error_of(contract_with_numpy(problem), 0) < 1e-13


@pytest.mark.parametrize("name", [*STRIPS, *CIRCUITS])
def test_dropping_any_block_that_holds_more_than_rounding_changes_the_answer(name):
    if name in STRIPS:
        problem = strip_of(name)
    else:
        circuit = replace(CIRCUITS[name], columns=CIRCUITS[name].columns * 2 // 3, steps=10)
        problem = return_amplitude(circuit, evolved_amplitudes(circuit))
    middle, errors = len(problem.arrays) // 4 * 2 + 2, []

    for block in range(9 if name in STRIPS and STRIPS[name].lattice.bond_sizes == (3,) else 16):
        held = []

        def drop(step, product, block=block, held=held):
            if step == middle:
                product = product.copy()
                blocks = product.reshape(16 if product.size % 9 else 9, -1)
                held.append(np.abs(blocks[block]).max() / np.abs(blocks).max())
                blocks[block] = 0
            return product

        error = problem.reference.error_of(contract_with_numpy(problem, drop), 0)
        errors += [error] * bool(held[0] > 1e-10)
    assert len(errors) >= 3
    assert min(errors) > 1e-9


@pytest.mark.parametrize(("name", "real"), [("ground-d3", True), ("quench-d4", False)])
def test_a_norm_has_exact_bras_and_otherwise_no_two_arrays_alike(name, real):
    arrays = physical_job(name, small=True).arrays
    assert all(np.isrealobj(array) == real for array in arrays if array.ndim > 2)
    entries = sorted((np.sort(np.abs(array), axis=None).tobytes()) for array in arrays)
    assert entries[::2] == entries[1::2]
    assert len(set(entries)) == len(arrays) // 2
    sums = [np.sort_complex(array.ravel()).tobytes() for array in arrays]
    assert sorted(sums) == sorted(np.sort_complex(a.conj().ravel()).tobytes() for a in arrays)


def test_the_physical_night_is_as_specified():
    workload, standard = physical_night(seed=0, small=False), night(seed=0, small=False)
    assert replace(workload, recipes=standard.recipes) == standard
    assert [r.owner for r in workload.recipes] == [r.owner for r in standard.recipes]
    costs = [(recipe.shape, recipe.cost()) for recipe in workload.recipes]
    assert sum(cost.flops for _, cost in costs) == pytest.approx(100e12, rel=0.05)
    states = [(s, cost) for s, cost in costs if isinstance(s, Strip) and not s.classical]
    assert sum(cost.flops for s, cost in states if s.lattice.bond_sizes >= (3,)) > 34e12
    caps = [16 * cost.largest / 2**26 for s, cost in costs if isinstance(s, Strip | Evolution)]
    assert sum(count >= 8 for count in caps) >= 20
    assert max(caps) == 64


def test_every_job_has_a_value_and_the_data_are_frozen():
    values = json.loads(VALUES_FILE.read_text())
    recipes = [recipe for small in (False, True) for recipe in physical_night(0, small).recipes]
    names = {r.shape.name(r.opened) for r in recipes if r.name in SHAPES}
    wide = {s.name(WIDE_OPENED.get(job, 0)) for job, shapes in WIDE_SHAPES.items() for s in shapes}
    assert set(values) == names | wide
    files = sorted([VALUES_FILE, *FOLDER.glob("cells/*.npz"), *FOLDER.glob("j1j2/*.json")])
    digest = hashlib.sha256(b"".join(file.read_bytes() for file in files)).hexdigest()
    assert digest[:16] == "63e3a35b686f62b3"


def test_an_unknown_job_is_refused_with_the_names_of_the_others():
    with pytest.raises(ValueError, match=r"no job is named 'ground'.*ground-d3"):
        physical_job("ground")
