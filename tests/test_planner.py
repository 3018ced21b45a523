"""What a plan tells its user, and the planner on networks that nobody here wrote."""

import json
import math
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from xml.etree import ElementTree

import numpy as np
import pytest

import harrow
from bench.planner.networks import Structure, count
from bench.workloads.circuit import Grid
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe

from .support import PATIENCE_SECONDS, strip

ROOT = Path(__file__).parents[1]
PUBLIC_NETWORKS = Path(os.environ.get("HARROW_NETWORKS", ROOT.parent / "shared" / "networks"))
PRODUCTION = {"memory": "256GB", "threads": 64, "network_rate": 12.5e9, "disk_rate": 3e9}


def plan_of(problem, **options) -> harrow.Plan:
    return harrow.plan(problem.inputs, problem.output, problem.size_dict, **options)


def two_terabyte_strip() -> Structure:
    """Sites with bonds of 4, but for one column of 2: the largest tensor has 2^37 elements."""
    lattice = Lattice("square", 18, 111)
    sizes = {str(bond): 2 if bond[0][1] == bond[1][1] == 0 else 4 for bond in lattice.sizes}
    inputs = [list(map(str, bonds)) for bonds in lattice.bonds_at.values()]
    return Structure(inputs, [], sizes).shuffled(seed=0)


def test_the_causes_of_memory_add_up_to_the_bound():
    plan = plan_of(strip(10, 100), nodes=8, memory="64MiB", gang_size=8)
    assert sum(plan.memory_by_cause.values()) == plan.peak_node_bytes
    assert plan.memory_by_cause["blocks"] == 16 * 2**plan.width / 8
    assert plan.min_nodes_peak_bytes + plan.memory_besides["planning_reserve"] <= 64 << 20
    assert plan.memory_besides["kernel_sockets"] > 0
    for topic in ["flops", "slices", "exchanges", "fewest", "socket", "restored", "predicted"]:
        assert topic in str(plan)


def test_the_flops_are_those_that_the_path_and_its_slices_take():
    problem = Recipe("compact", Grid(6, 6, 10)).make(seed=0)
    plan = plan_of(problem, min_slices=16)
    structure = Structure(problem.inputs, problem.output, problem.size_dict)
    counted = count(structure, plan.ssa_path, plan.sliced_indices)
    assert (plan.slices, plan.width) == (counted.slices, counted.width)
    assert math.log10(plan.flops / 8) == pytest.approx(counted.cost)
    unsliced = count(structure, plan.ssa_path, [])
    assert math.log10(plan.unsliced_flops / 8) == pytest.approx(unsliced.cost)


def test_a_production_job_is_planned_from_its_structure_alone():
    network = two_terabyte_strip()
    plan = harrow.plan(network.inputs, [], network.size_dict, nodes=512, **PRODUCTION)
    assert (plan.width, plan.slices) == (37, 1)
    assert 9 <= plan.min_nodes <= 24
    assert plan.resume_seconds <= 60
    assert plan.warning is None


def test_a_plan_says_when_it_cannot_resume_in_time():
    network, slow = two_terabyte_strip(), PRODUCTION | {"disk_rate": 0.2e9}
    plan = harrow.plan(network.inputs, [], network.size_dict, nodes=16, seconds=1, **slow)
    assert plan.resume_seconds > 60
    assert "not the promised 60 s" in plan.warning
    assert plan.warning in str(plan)


@pytest.mark.parametrize("inputs", [[()], ["ab"], ["ab", "bc", "ca"], strip(6, 12).inputs], ids=len)
def test_a_picture_is_valid_and_needs_no_other_file(inputs, tmp_path):
    sizes = {label: 2 for labels in inputs for label in labels}
    harrow.plan(inputs, (), sizes, nodes=4, memory="64MiB", picture=tmp_path / "plan.svg")
    picture = ElementTree.parse(tmp_path / "plan.svg").getroot()
    attributes = [pair for element in picture.iter() for pair in element.attrib.items()]
    assert not [name for name, _ in attributes if "href" in name]
    assert not [value for _, value in attributes if "nan" in value or "inf" in value]
    assert len(picture.findall(".//{*}path")) >= 2 * (len(inputs) - 1)
    assert "bound" in "".join(picture.itertext())


def test_the_benchmark_counts_the_path_of_a_shuffled_strip():
    command = [sys.executable, "-m", "bench.planner", "--rows", "strip", "--planners", "harrow"]
    done = subprocess.run(command, cwd=ROOT, capture_output=True, timeout=PATIENCE_SECONDS)
    [trial] = json.loads(done.stdout.splitlines()[-1])["trials"]
    assert (done.returncode, trial["width"]) == (0, 26)


def test_a_user_who_waits_for_a_long_search_is_told_so(client, capfd):
    """A refusal takes the whole budget, so neither call can end before its notice is due."""
    problem = strip(14, 30)
    with ThreadPoolExecutor() as pool:
        network = problem.arrays, problem.inputs, problem.output
        submitted = pool.submit(client.submit, *network, planning_seconds=11, whole_tensors=True)
        planned = pool.submit(
            plan_of, problem, nodes=5, memory="64MiB", seconds=11, search_threads=1
        )
    for call in (submitted, planned):
        with pytest.raises(harrow.Refused, match="found no order that would fit"):
            call.result()
    assert capfd.readouterr().err.count("still planning") == 2


def test_sycamore_m10_contracts_to_its_listed_value_on_small_nodes(client):
    file = PUBLIC_NETWORKS / "jet_sycamore_m10.json"
    if not file.exists():
        pytest.skip(f"there is no {file}; HARROW_NETWORKS names its folder")
    tensors = json.loads(file.read_text())["tensors"]
    arrays = [(np.array(values) @ [1, 1j]).reshape(shape) for _, _, shape, values in tensors]
    job = client.submit(arrays, [labels for _, labels, _, _ in tensors], ())
    listed = -2.94692988405e-09 - 2.56950381878e-09j
    assert abs(job.result(PATIENCE_SECONDS).value - listed) < 1e-10 * abs(listed)
