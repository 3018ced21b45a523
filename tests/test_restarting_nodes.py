"""Nodes are killed, paused, stopped and started again while several clients keep them busy."""

import os
import signal
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

import harrow
from bench.memory import on_this_host

from .networks import random_network
from .support import PATIENCE_SECONDS, eventually, solve, strip, submit_endless_job


@pytest.fixture
def cluster():
    with harrow.LocalCluster(nodes=8, memory="64MiB", checkpoint_seconds=0.2) as cluster:
        yield cluster


@contextmanager
def load(cluster: harrow.LocalCluster):
    """Gangs, slices and tiny jobs, all of which must be right. Yields their results so far."""
    finished, solved = threading.Event(), []

    def keep_solving(problem, **options):
        with cluster.client() as client:
            while not finished.is_set():
                solved.append(solve(client, problem, planning_seconds=0.1, **options))

    with ThreadPoolExecutor(3) as pool:
        clients = [
            pool.submit(keep_solving, strip(7, 20), gang_size=4),
            pool.submit(keep_solving, strip(4, 6), min_slices=256),
            pool.submit(keep_solving, random_network(0)),
        ]
        try:
            yield solved
        finally:
            finished.set()
        for client in clients:
            client.result()


def is_alive(client: harrow.Client, node: harrow.Node) -> bool:
    return any(other.alive for other in client.nodes() if other.id == node.id)


def restart(cluster: harrow.LocalCluster, node: harrow.Node) -> subprocess.Popen:
    eventually(lambda: not is_alive(cluster.client(), node))
    [command] = (entry["command"] for entry in cluster.layout["nodes"] if entry["id"] == node.id)
    process = subprocess.Popen(command, start_new_session=True)
    eventually(lambda: is_alive(cluster.client(), node))
    return process


def busy_node(client: harrow.Client, voter: bool) -> harrow.Node:
    return eventually(lambda: [n for n in client.nodes() if n.jobs and n.voter == voter])[0]


@pytest.mark.parametrize("voter", [True, False], ids=["voter", "other"])
def test_a_busy_node_comes_back_from_a_kill_and_a_pause_and_stops_cleanly(cluster, client, voter):
    with load(cluster) as solved:
        node = busy_node(client, voter)
        os.killpg(node.pid, signal.SIGKILL)
        process = restart(cluster, node)

        eventually(lambda: any(n.jobs for n in client.nodes() if n.id == node.id))
        os.killpg(process.pid, signal.SIGSTOP)
        eventually(lambda: not is_alive(client, node))
        os.killpg(process.pid, signal.SIGCONT)

        eventually(lambda: any(n.jobs for n in client.nodes() if n.id == node.id and n.alive))
        process.terminate()
        assert process.wait(PATIENCE_SECONDS) == 0
        before = len(solved)
        eventually(lambda: len(solved) > before)


def test_every_node_stops_by_itself_in_the_middle_of_a_job(cluster, client):
    job = submit_endless_job(client)
    eventually(lambda: job.status().steps_done)
    nodes = client.nodes()
    for node in nodes:
        os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: not any(on_this_host(node) for node in nodes))


def test_a_node_waits_for_the_port_that_its_dying_predecessor_still_holds(cluster):
    client = cluster.client()
    node = next(node for node in client.nodes() if not node.voter)
    [command] = (entry["command"] for entry in cluster.layout["nodes"] if entry["id"] == node.id)
    os.kill(node.pid, signal.SIGKILL)
    eventually(lambda: not is_alive(client, node))

    def take_its_port():
        host, port = node.address.split(":")
        with suppress(OSError):
            return socket.create_server((host, int(port)))

    with eventually(take_its_port):
        successor = subprocess.Popen(command, start_new_session=True)
        with pytest.raises(subprocess.TimeoutExpired):
            successor.wait(2)
    eventually(lambda: is_alive(client, node))
