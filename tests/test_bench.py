"""The benchmark's own checks: they must be able to fail."""

import json
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest

from bench.driver import Driver, Entry
from bench.figures import Limit, limit_figures
from bench.memory import MemoryWatch
from bench.workloads.lattice import Lattice
from bench.workloads.standard import Recipe

from .support import PATIENCE_SECONDS, solve, strip


def test_a_run_ends_with_its_figures_as_json(cluster):
    arguments = ["compact", "--small", "--seed", "7", "--limit", "100", "--dir", cluster.directory]
    arguments += ["--plain", "--verify", "no", "--at-once"]
    printed = subprocess.check_output(
        [sys.executable, "-m", "bench", *arguments], cwd=Path(__file__).parents[1], text=True
    )
    figures = json.loads(printed.splitlines()[-1])
    assert (figures["ok"], figures["correct"], figures["nodes_sampled"]) == (True, 1, 13)
    done = figures["engine_flops"] / figures["seconds"] / 100e9
    assert figures["share_of_limit"] == pytest.approx(done, rel=0.1, abs=1e-4)
    assert 0 < figures["median_status_ms"] <= figures["p99_status_ms"]
    assert 0 < figures["peak_node_bytes"] <= figures["cap_bytes"]


def test_no_share_is_given_of_a_limit_that_reads_too_low():
    assert limit_figures(1.7e12, 1.7e12, Limit(2e12))["share_of_limit"] == 0.85
    figures = limit_figures(1.7e12, 1.7e12, Limit(1.3e12, "the kernel is too narrow"))
    assert list(figures) == ["limit_warning"]
    assert "OPENBLAS_CORETYPE" in figures["limit_warning"]


def test_an_answer_that_is_off_by_a_billionth_fails_the_run(client):
    recipe = Recipe("slightly off", Lattice("square", 4, 6))
    problem = recipe.make(seed=0)
    problem.reference = problem.reference.times(1 + 1e-9)
    run = Driver(client, [Entry(recipe, problem)], PATIENCE_SECONDS).run(kill_at=(), seed=0)
    [failure] = run.failures()
    assert "WRONG ANSWER" in failure


def test_a_node_above_its_cap_is_reported(client):
    with MemoryWatch([replace(client.nodes()[0], memory=1 << 16)]) as watch:
        solve(client, strip(4, 6))
    [violation] = watch.violations()
    assert "above its cap" in violation
