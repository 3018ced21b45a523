"""Contracting and planning with no cluster."""

import contextlib
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.standard import Chain, Grid, Lattice, Recipe

from .networks import Family, random_network
from .support import PATIENCE_SECONDS, assert_right, contract, eventually, processes_naming, strip


def test_a_norm_far_beyond_a_float_comes_out_right():
    problem = strip(5, 400)
    result = contract(problem)
    assert_right(problem, result)
    assert result.exp2 > 5000
    with pytest.raises(OverflowError):
        _ = result.value


def test_verifying_gives_the_same_answer_and_a_measured_error():
    problem = strip(6, 20)
    result = contract(problem, verify=True)
    assert_right(problem, result)
    assert 0 < result.error_estimate < 1e-10


@pytest.mark.parametrize("options", [{}, {"verify": True}, {"sliced_indices": ["i"]}], ids=str)
@pytest.mark.usefixtures("in_doubles")
def test_cancellation_raises_inexact_with_the_result(options):
    rng = np.random.default_rng(0)
    a, b = rng.standard_normal((2, 64))
    b -= a * (a @ b) / (a @ a) * (1 - 1e-11)
    with pytest.raises(harrow.Inexact) as alarm:
        harrow.contract([a, b], ["i", "i"], "", **options)
    assert alarm.value.result.error_estimate > 1e-10
    assert harrow.contract([a, b], ["i", "i"], "", tolerance=1, **options).value != 0


def test_linear_and_ssa_paths_are_followed():
    inputs, sizes = ["ab", "bc", "cd", "de"], dict(zip("abcde", [2, 30, 4, 50, 6], strict=True))
    for path in ([(1, 2), (0, 2), (0, 1)], [(1, 2), (0, 4), (3, 5)]):
        plan = harrow.plan(inputs, "ae", sizes, optimize=path)
        assert list(map(set, plan.ssa_path)) == [{1, 2}, {0, 4}, {3, 5}]


def test_a_plan_can_be_given_back_as_the_order():
    problem = random_network(5, Family(width=1 << 16, tensors=30))
    plan = harrow.plan(problem.inputs, problem.output, problem.size_dict, min_slices=8, seconds=0.1)
    assert plan.slices >= 8
    assert math.prod(problem.size_dict[label] for label in plan.sliced_indices) >= plan.slices
    result = contract(problem, optimize=plan.ssa_path, sliced_indices=plan.sliced_indices)
    assert_right(problem, result)


def test_the_shuffled_strip_is_planned_as_a_sweep_within_the_cap():
    problem = strip(12, 167)
    plan = harrow.plan(problem.inputs, (), problem.size_dict, nodes=32, memory="128MiB", seconds=3)
    assert plan.flops < 1.5 * problem.cost.flops
    assert plan.slices == 1
    assert 8 < plan.min_nodes <= 32
    assert plan.peak_node_bytes <= 128 << 20
    assert plan.bytes_sent > 0
    assert plan.seconds > 0


# Each script runs in a process of its own, whose temporary files go to a folder that we watch.
ENDLESS_CONTRACTION = """
import signal
from tests.support import contract, strip
signal.signal(signal.SIGINT, signal.default_int_handler)  # A background job inherits it ignored.
contract(strip(8, 100), min_slices=1 << 16, planning_seconds=0.1, threads=1, memory="1GiB")
"""
WITHOUT_THE_LIBRARY = "import harrow; harrow.library.engine = lambda: None"
OUTER_PRODUCT = """
import numpy as np, resource, harrow
resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))  # In case it is not refused.
harrow.contract([np.ones(2)] * 50, [(i,) for i in range(50)], range(50), memory="1GiB")
"""


def start_script(script: str, folder: Path, **options) -> subprocess.Popen:
    environment = os.environ | {"TMPDIR": str(folder)}
    root = Path(__file__).parents[1]
    return subprocess.Popen([sys.executable, "-c", script], cwd=root, env=environment, **options)


def test_a_result_that_cannot_fit_the_disk_is_refused_with_the_figures(tmp_path):
    _, complaint = start_script(OUTER_PRODUCT, tmp_path, stderr=subprocess.PIPE).communicate()
    assert b"Refused: the result would take 8 PiB" in complaint
    assert f"{tmp_path} has".encode() in complaint
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("kill", [os.kill, os.killpg], ids=["alone", "with its children"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL], ids=repr)
@pytest.mark.parametrize("start", ["", WITHOUT_THE_LIBRARY], ids=["library", "program"])
def test_no_file_or_process_is_left_behind_when_the_caller_is_ended(tmp_path, start, kill, number):
    caller = start_script(start + ENDLESS_CONTRACTION, tmp_path, process_group=0)
    try:
        eventually(lambda: any(has_a_sum(one, tmp_path) for one in running_in_group(caller.pid)))
        assert len(running_in_group(caller.pid)) == (2 if start else 1)  # With its child.
        kill(caller.pid, number)
        caller.wait(PATIENCE_SECONDS)
        eventually(lambda: not any(tmp_path.iterdir()))
        eventually(lambda: not processes_naming(tmp_path) and not running_in_group(caller.pid))
    finally:
        for process in running_in_group(caller.pid):
            os.kill(process, signal.SIGKILL)


def has_a_sum(process: int, folder: Path) -> bool:
    """Its scratch files each begin at a new MiB of one file with no name. Only a sum is tiny."""
    for link in Path(f"/proc/{process}/fd").glob("*"):
        with contextlib.suppress(OSError):
            earlier, last = divmod(link.stat().st_size, 1 << 20)
            if link.readlink().parent == folder and earlier and 0 < last < 1024:
                return True
    return False


def running_in_group(group: int) -> list[int]:
    found = []
    for file in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            state, _, its_group = file.read_text().rpartition(")")[2].split()[:3]
            if int(its_group) == group and state != "Z":
                found.append(int(file.parent.name))
    return found


def test_a_plan_is_the_same_on_any_number_of_threads():
    for side in (512, 1024):
        factors = np.random.default_rng(0).normal(size=(2, side, side))
        one, *others = (
            harrow.contract(list(factors), ["ab", "bc"], "ac", threads=threads).value
            for threads in (1, 2, 4)
        )
        assert all(np.array_equal(one, other) for other in others)


@pytest.mark.parametrize(
    ("shape", "options"),
    [
        (Lattice("square", 9, 8), {"memory": "48MiB"}),
        (Lattice("square", 4, 8), {"min_slices": 512}),
        (Grid(5, 5, 9), {}),
        (Chain((6, 8, 10), 3), {}),
        (Lattice("square", 2, 6, (12,)), {}),
    ],
    ids=["little memory", "slices", "circuit", "products", "large bonds"],
)
def test_no_bit_of_a_result_depends_on_the_threads(shape, options):
    problem = Recipe("problem", shape).make(seed=0)
    one, *others = (contract(problem, threads=threads, **options) for threads in (1, 3, 32))
    assert_right(problem, one)
    for other in others:
        assert other.exp2 == one.exp2
        assert np.array_equal(other.mantissa, one.mantissa)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue: see N447")
def test_a_clusters_plan_is_the_same_on_any_number_of_threads():
    problem = Recipe("problem", Grid(5, 5, 9)).make(seed=0)
    one, many = (
        harrow.plan(
            problem.inputs,
            problem.output,
            problem.size_dict,
            nodes=5,
            memory="8GiB",
            threads=threads,
        )
        for threads in (1, 64)
    )
    assert (one.ssa_path, one.sliced_indices) == (many.ssa_path, many.sliced_indices)
