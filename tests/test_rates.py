"""Nodes measure their rates, and predictions rest on them. No test here asserts a speed."""

import json
import os
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest

import harrow
from harrow.command import find_program

from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    run_command,
    solve,
    strip,
    submit,
    submit_endless_job,
)

RATES = {
    *("flops_per_core", "run_flops_per_core", "memory_bytes_per_core", "disk_bytes_per_node"),
    *("network_bytes_per_node", "network_bytes_per_link", "network_load"),
}


@pytest.mark.queued
def test_a_job_is_predicted_from_rates_that_every_node_publishes(client):
    eventually(lambda: all(node.rates.keys() == RATES for node in client.nodes()))
    problem = strip(5, 10)
    job = submit(client, problem)
    assert_right(problem, job.result())
    assert job.status().plan.seconds > 0


def test_a_gang_says_how_each_member_waits(client):
    job = submit_endless_job(client, gang_size=3)

    def waits_of_all() -> dict | None:
        gangs = job.status().gangs
        return next(
            (g.waits for g in gangs if g.waits["seconds"] and all(g.waits["seconds"])), None
        )

    try:
        waits = eventually(waits_of_all)
    finally:
        job.cancel()
    assert all(1 <= peers <= 2 for peers in waits["peers"])
    assert all(peer != rank for rank, peer in enumerate(waits["mostly_for"]))


def test_pinned_rates_give_a_job_and_a_plan_the_same_prediction(tmp_path):
    problem = strip(8, 12)
    network, path = tmp_path / "network.json", tmp_path / "path.json"
    inputs = [[str(index) for index in tensor] for tensor in problem.inputs]
    sizes = {str(index): size for index, size in problem.size_dict.items()}
    network.write_text(json.dumps({"inputs": inputs, "output": [], "size_dict": sizes}))
    order = harrow.plan(problem.inputs, (), problem.size_dict).ssa_path
    path.write_text(json.dumps(order))

    def predicted(*flags: object) -> float:
        flags += ("--dir", cluster.directory, "--path", path, "--gang-size", 1, "--json")
        return json.loads(run_command("plan", network, *flags).stdout)["seconds"]

    with harrow.LocalCluster(core_flops=1e9, network_rate=1e9, disk_rate=1e9) as cluster:
        client = cluster.client()
        assert {node.rates["flops_per_core"] for node in client.nodes()} == {1e9}
        job = client.submit(problem.arrays, problem.inputs, (), optimize=order, gang_size=1)
        # Its values may call for a second run, which a plan from the structure does not know.
        assert 0.99 < job.status().plan.seconds / predicted() < 2.01
        assert predicted("--core-flops", 1e8) > predicted()


def next_node_in_a_survey(folder: Path) -> int:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        for pid_file in folder.glob("nodes/*/pid"):
            with suppress(OSError, ValueError):
                pid = int(pid_file.read_text())
                names = Path(f"/proc/{pid}/task").glob("*/comm")
                if any(name.read_text() == "survey\n" for name in names):
                    return pid
        time.sleep(0.005)
    raise TimeoutError("no survey began")


def test_python_plans_for_a_running_cluster(cluster):
    structure = ["ab", "bc"], "ac", dict.fromkeys("abc", 512)
    assert harrow.plan(*structure, dir=cluster.directory, gang_size=13).gang_size == 13


def test_a_node_paused_in_a_survey_stops_neither_jobs_nor_the_next_survey(tmp_path):
    flags = ["--dir", tmp_path, "--nodes", "7", "--memory", "64MiB", "--parent", str(os.getpid())]
    with subprocess.Popen([find_program(), "up", *flags]):
        victim = next_node_in_a_survey(tmp_path)
        os.kill(victim, signal.SIGSTOP)
        try:
            layout = json.loads((tmp_path / "cluster.json").read_text())
            token = Path(layout["token_file"]).read_text().strip()
            with harrow.connect(layout["addresses"], token) as client:
                solve(client, strip(6, 10), gang_size=3)
                eventually(lambda: all(node.rates for node in client.nodes()))
        finally:
            with suppress(ProcessLookupError):
                os.kill(victim, signal.SIGKILL)
            run_command("down", "--dir", tmp_path, "--discard")
