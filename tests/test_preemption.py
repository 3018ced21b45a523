"""SIGTERM is notice: a node saves, and hands over what it has, before it stops."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import harrow
from bench.memory import on_this_host

from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    processes_naming,
    request,
    run_command,
    strip,
    submit,
)
from .test_care import kill

NEVER = 3600


def stop(nodes: list[harrow.Node]) -> None:
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: not any(on_this_host(node) for node in nodes))


class Children:
    """A cluster's nodes, started again as our children, so that their exit codes can be seen."""

    def __init__(self, cluster: harrow.LocalCluster, grace: float = PATIENCE_SECONDS) -> None:
        self.client = cluster.client()
        self.nodes = {node["id"]: node for node in cluster.layout["nodes"]}
        self.grace = grace
        self.processes: dict[str, subprocess.Popen] = {}
        for node in self.nodes.values():
            kill(node)
        eventually(lambda: not processes_naming(cluster.directory / "nodes"))
        self.start(*self.nodes)

    def launch(self, name: str) -> None:
        command = [*self.nodes[name]["command"], "--grace-seconds", str(self.grace)]
        self.processes[name] = subprocess.Popen(command, process_group=0)

    def start(self, *names: str) -> None:
        for name in names:
            self.launch(name)
        pids = {process.pid for process in self.processes.values()}
        eventually(lambda: {node.pid for node in self.client.nodes() if node.alive} == pids)
        eventually(lambda: len(self.voters()) == 5)

    def voters(self) -> list[str]:
        return [node.id for node in self.client.nodes() if node.voter]

    def give_notice(self, *names: str) -> None:
        for name in names:
            self.processes[name].terminate()

    @contextmanager
    def paused(self, *names: str) -> Iterator[None]:
        try:
            for name in names:
                os.killpg(self.processes[name].pid, signal.SIGSTOP)
            yield
        finally:
            for name in names:
                os.killpg(self.processes[name].pid, signal.SIGCONT)

    def exit_codes(self, *names: str) -> set[int]:
        return {self.processes[name].wait(PATIENCE_SECONDS) for name in names}

    def log(self, name: str) -> str:
        return Path(self.nodes[name]["log"]).read_text()

    def holders_of(self, job: harrow.Job, folder: str) -> list[str]:
        return [
            name
            for name, node in self.nodes.items()
            if Path(node["data"], "store", folder, job.id).exists()
        ]


def finished_product(client: harrow.Client) -> tuple[harrow.Job, np.ndarray]:
    a, b = np.random.default_rng(0).random((2, 64, 64))
    job = client.submit([a, b], ["ij", "jk"], "ik")
    job.wait(PATIENCE_SECONDS)
    return job, a @ b


def step_of(job: harrow.Job) -> int:
    return max((gang.current_step for gang in job.status().gangs), default=0)


def test_four_nodes_that_leave_together_with_their_disks_cost_no_work_result_or_quorum():
    settings = {"checkpoint_seconds": NEVER, "max_flops": 1e9}
    with harrow.LocalCluster(nodes=9, memory="64MiB", **settings) as cluster:
        client = cluster.client()
        product, expected = finished_product(client)
        problem = strip(9, 60)
        job = submit(client, problem, gang_size=6, verify=False, planning_seconds=0.1)
        reached = eventually(lambda: (step := step_of(job)) > 50 and step)

        folders = {node["id"]: node["data"] for node in cluster.layout["nodes"]}

        def worth(node: harrow.Node) -> tuple[bool, bool]:
            holds_result = os.path.exists(f"{folders[node.id]}/store/ending/{product.id}")
            return holds_result, node.voter

        leaving = sorted(client.nodes(), key=worth)[-4:]
        stop(leaving)
        for node in leaving:
            shutil.rmtree(folders[node.id])

        assert sum(node.voter for node in client.nodes() if node.alive) == 5
        assert all(gang.checkpoint_step >= reached for gang in job.status().gangs)
        assert np.allclose(product.result(PATIENCE_SECONDS).value, expected)
        result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats.recoveries == 0


def test_a_whole_cluster_that_is_stopped_saves_first_and_comes_back_in_service(monkeypatch):
    monkeypatch.delenv("HARROW_MAX_FLOPS")  # `up` would refuse to change the cluster's.
    settings = {"checkpoint_seconds": NEVER, "max_flops": 3e9}
    with harrow.LocalCluster(nodes=6, memory="64MiB", **settings) as cluster:
        client = cluster.client()
        job = submit(client, strip(9, 200), gang_size=1, verify=False, planning_seconds=0.1)
        reached = eventually(lambda: (step := step_of(job)) > 20 and step)
        stop(client.nodes())
        assert run_command("up", "--dir", cluster.directory).returncode == 0
        assert not any(node.draining for node in client.nodes())
        [gang] = eventually(lambda: job.status().gangs)
        assert gang.checkpoint_step >= reached


def test_three_nodes_of_seven_hand_a_result_and_their_votes_to_the_four_that_stay():
    with harrow.LocalCluster(nodes=7, memory="64MiB") as cluster:
        nodes = Children(cluster)
        product, expected = finished_product(nodes.client)
        leaving = nodes.holders_of(product, "ending")[:3]  # They were sent its result.
        nodes.give_notice(*leaving)
        assert nodes.exit_codes(*leaving) == {0}
        for name in leaving:
            shutil.rmtree(nodes.nodes[name]["data"])
        assert len(nodes.holders_of(product, "blobs")) >= 3
        assert np.allclose(product.result(PATIENCE_SECONDS).value, expected)
        eventually(lambda: len(nodes.voters()) == 4)


def test_idle_voters_that_are_told_first_wait_for_the_gang_and_all_stop_cleanly():
    settings = {"checkpoint_seconds": NEVER, "max_flops": 1e9}
    with harrow.LocalCluster(nodes=7, memory="64MiB", **settings) as cluster:
        nodes = Children(cluster)
        job = submit(nodes.client, strip(9, 200), gang_size=1, verify=False, planning_seconds=0.1)
        reached = eventually(lambda: (step := step_of(job)) > 20 and step)
        [member] = job.status().gangs[0].nodes
        nodes.give_notice(*(nodes.nodes.keys() - {member}))
        eventually(lambda: job.status().state == "paused")
        nodes.give_notice(member)
        assert nodes.exit_codes(*nodes.nodes) == {0}

        nodes.start(*nodes.nodes)
        [gang] = eventually(lambda: job.status().gangs)
        assert gang.checkpoint_step >= reached


def test_nodes_that_take_the_quorum_with_them_say_that_they_could_not_hand_over():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        nodes = Children(cluster, grace=2)
        leaving = nodes.voters()[:3]
        nodes.give_notice(*leaving)
        assert nodes.exit_codes(*leaving) == {3}
        assert all("could not hand everything over" in nodes.log(name) for name in leaving)


def test_nodes_that_are_only_paused_are_not_taken_for_stopped():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        nodes = Children(cluster)
        leaving = nodes.voters()[:3]
        paused = nodes.nodes.keys() - leaving
        entry = list(nodes.nodes).index(leaving[0])

        def live() -> list[dict]:
            listed = request(cluster, "GET", "/v1/nodes", node=entry).json().get("nodes", [])
            return [node for node in listed if node["alive"]]

        with nodes.paused(*paused):
            eventually(lambda: {node["id"] for node in live()} == set(leaving))
            nodes.give_notice(*leaving)
            eventually(lambda: "is silent, and has given no notice" in nodes.log(leaving[0]))
        assert nodes.exit_codes(*leaving) == {0}
        assert all("handed over in" in nodes.log(name) for name in leaving)


def test_a_node_that_is_told_while_it_has_no_lease_waits_for_the_ledger_and_hands_over():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        nodes = Children(cluster)
        finished_product(nodes.client)
        voters = nodes.voters()
        [other] = nodes.nodes.keys() - voters
        kill(nodes.nodes[other])
        starts = nodes.log(other).count("started at")
        with nodes.paused(*voters):
            nodes.launch(other)
            eventually(lambda: nodes.log(other).count("started at") > starts)
            nodes.give_notice(other)
            eventually(lambda: "handing over" in nodes.log(other))
        assert nodes.exit_codes(other) == {0}
        assert "handed over in" in nodes.log(other)
