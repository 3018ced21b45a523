"""After a power cut the ledger waits for no node that was retired, or that is back elsewhere."""

import os
import signal
import time

import pytest

import harrow

from .networks import random_network
from .support import PATIENCE_SECONDS, assert_right, eventually, run_command, submit
from .test_first_voters import cut_power, running


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=10, memory="64MiB") as cluster:
        yield cluster


def assert_survives_power_cut(cluster: harrow.LocalCluster, change) -> None:
    """`change` gets the five nodes that do not vote, and returns the commands that start them."""
    problem = random_network(0)
    job = submit(cluster.client(), problem)
    job.result(PATIENCE_SECONDS)
    voting = {node.id for node in cluster.client().nodes() if node.voter}
    nodes = cluster.layout["nodes"]
    commands = [node["command"] for node in nodes if node["id"] in voting]
    commands += change([node for node in nodes if node["id"] not in voting])
    cut_power(cluster)
    with running(commands):
        status = ("status", job.id, "--dir", cluster.directory)
        eventually(lambda: run_command(*status).returncode == 0)
        assert_right(problem, job.result(PATIENCE_SECONDS))


def test_five_nodes_that_were_safe_to_stop_need_not_return(cluster):
    def retire(nodes: list[dict]) -> list[list[str]]:
        drain = run_command("drain", *(node["id"] for node in nodes), "--dir", cluster.directory)
        assert drain.returncode == 0, drain.stderr
        return []

    assert_survives_power_cut(cluster, retire)


def test_nor_need_one_beside_which_a_voter_has_died():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        problem = random_network(0)
        job = submit(cluster.client(), problem)
        job.result(PATIENCE_SECONDS)
        nodes = sorted(cluster.client().nodes(), key=lambda node: node.voter)
        retired, voter = nodes[:2]
        assert run_command("drain", retired.id, "--dir", cluster.directory).returncode == 0
        os.killpg(voter.pid, signal.SIGKILL)
        time.sleep(15)  # Time enough to give its vote away.
        cut_power(cluster, already_off=voter.id)
        with running(
            [one["command"] for one in cluster.layout["nodes"] if one["id"] != retired.id]
        ):
            status = ("status", job.id, "--dir", cluster.directory)
            eventually(lambda: run_command(*status).returncode == 0)
            assert_right(problem, job.result(PATIENCE_SECONDS))


def test_five_nodes_that_do_not_vote_may_return_at_other_addresses(cluster):
    def moved(node: dict) -> list[str]:
        host, port = node["address"].split(":")
        subnet, number = host.rsplit(".", 1)
        address = f"{subnet}.{int(number) + 100}:{port}"
        return [address if word == node["address"] else word for word in node["command"]]

    assert_survives_power_cut(cluster, lambda nodes: [moved(node) for node in nodes])
