"""Faults that break nothing outright, each of which once held a job, or kept it from saving.

python -m tests.faults.standstills SCENE FOLDER, inside namespaces. Fails if the job does not get
past the fault.
"""

import contextlib
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import numpy as np

import harrow
from bench.workloads import chain
from bench.workloads.problem import Problem
from bench.workloads.standard import Recipe

from ..support import PATIENCE_SECONDS, eventually, submit
from .driver.view import View
from .events import EventLog
from .host.cluster import MEMORY_CAP, Cluster
from .host.namespaces import require_isolation
from .host.network import ETCD_PORTS, NODE_PORT
from .host.processes import busiest_first, writes_made

NODES = 7


def products(*sizes: int, count: int) -> Problem:
    """Minutes of matrix products, whose side is the product of the sizes. Its value is not used."""
    with mock.patch.object(chain, "TERMS", 1), np.errstate(all="ignore"):
        return Recipe("chain", chain.Chain(sizes, count)).make(seed=0)


class Scene:
    """A long job that has taken a checkpoint."""

    def __init__(self, cluster: Cluster, client: harrow.Client, problem: Problem, gang_size: int):
        self.cluster = cluster
        self.client = client
        options = {"gang_size": gang_size, "verify": False, "planning_seconds": 0.2}
        self.job = submit(client, problem, **options)
        self.gang = eventually(lambda: [g for g in self.gangs() if g.checkpoint_step])[0]
        path = f"/v1/jobs/{self.job.id}"
        reply = eventually(lambda: (r := cluster.api.send("n0", "GET", path, timeout=5)).ok and r)
        self.coordinator = reply.json()["coordinator"]

    def gangs(self) -> list:
        status = self.job.status()
        assert not status.ended, "the job ended before it could show anything"
        return status.gangs

    def spoil_links_of(self, nodes: list[str], rule: str) -> None:
        others = [name for name in self.cluster.nodes if name not in nodes]
        between = self.cluster.network.between
        ways = between(nodes, others), between(others, nodes)
        self.cluster.network.add([f"{way} {rule}" for way in ways])
        addresses = [self.cluster.api.addresses[name] for name in others]
        api = self.cluster.api
        self.client = harrow.connect(addresses, api.token, ca_file=api.ca_file)
        self.job = self.client.job(self.job.id)

    def await_a_checkpoint_without(self, nodes: list[str]) -> None:
        def has_saved(gang) -> bool:
            return not set(nodes) & set(gang.nodes) and gang.checkpoint_step > (
                gang.resumed_at or 0
            )

        eventually(lambda: any(map(has_saved, self.gangs())))


@contextlib.contextmanager
def started(folder: Path, problem: Problem, gang_size: int, nodes: int = NODES) -> Iterator[Scene]:
    with Cluster(folder, nodes * [(MEMORY_CAP, 1)], EventLog(folder / "faults.jsonl")) as cluster:
        api = cluster.api

        def all_alive() -> bool:
            reply = api.send("n0", "GET", "/v1/nodes", timeout=5)
            return reply.ok and sum(node["alive"] for node in reply.json()["nodes"]) == nodes

        eventually(all_alive)
        with harrow.connect(list(api.addresses.values()), api.token, ca_file=api.ca_file) as client:
            yield Scene(cluster, client, problem, gang_size)


def coordinator_drops_large_packets(folder: Path) -> None:
    with started(folder, products(10, 10, 12, count=2500), gang_size=4) as scene:
        scene.spoil_links_of([scene.coordinator], "meta length > 1400 drop")
        scene.await_a_checkpoint_without([scene.coordinator])


def leader_drops_large_packets(folder: Path) -> None:
    """That of the ledger, and the voter that would succeed it. All heartbeats get through."""
    with started(folder, products(12, 8, 7, count=2500), gang_size=1) as scene:
        members = View(scene.cluster).etcd_members()
        leader = members[busiest_first(members, writes_made)[0]]
        successor = min(set(members.values()) - {leader})
        rule, network = "meta length > 1400 drop", scene.cluster.network
        network.add([f"{network.between([leader, successor], [leader, successor])} {rule}"])
        scene.spoil_links_of([leader, successor], rule)
        vector = np.arange(100.0)  # The result is kept in the ledger, and fills over a packet.
        job = scene.client.submit([vector], ["a"], "a")
        assert (job.result(PATIENCE_SECONDS).value == vector).all()


def leader_sends_its_peers_no_large_packets(folder: Path) -> None:
    """Only one way, and only at etcd's ports, as a firewall might have it."""
    with started(folder, products(12, 8, 7, count=2500), gang_size=1) as scene:
        members = View(scene.cluster).etcd_members()
        leader = members[busiest_first(members, writes_made)[0]]
        network = scene.cluster.network
        way = network.between([leader], set(scene.cluster.nodes) - {leader})
        ports = f"tcp sport {ETCD_PORTS}", f"tcp dport {ETCD_PORTS}"
        network.add([f"{way} {port} meta length > 1400 drop" for port in ports])
        vector = np.arange(100.0)
        job = scene.client.submit([vector], ["a"], "a")
        assert (job.result(PATIENCE_SECONDS).value == vector).all()


def member_trickles(folder: Path) -> None:
    """Its reports, which are small, all get through."""
    with started(folder, products(10, 10, 12, count=2500), gang_size=4) as scene:
        victim = max(set(scene.gang.nodes) - {scene.coordinator})
        scene.spoil_links_of([victim], "meta length > 1400 numgen random mod 100 < 40 drop")
        scene.await_a_checkpoint_without([victim])


def two_nodes_reach_only_each_other(folder: Path) -> None:
    with started(folder, products(12, 8, 7, count=2500), gang_size=1) as scene:
        [first] = scene.gang.nodes
        pair = [first, min(set(scene.cluster.nodes) - {first})]
        scene.spoil_links_of(pair, f"tcp dport {NODE_PORT} drop")
        scene.await_a_checkpoint_without(pair)


def needed_disk_fills(folder: Path) -> None:
    with started(folder, products(12, 12, 14, count=600), gang_size=5, nodes=5) as scene:
        assert scene.job.status().plan.min_nodes == 5
        disk = scene.cluster.nodes[scene.gang.nodes[-1]].disk
        for _ in range(3):  # Also the room that the last checkpoint's shards give back.
            disk.make_room(disk.store)
            disk.fill(disk.store)
            time.sleep(1)
        reached = scene.job.status().steps_done
        eventually(lambda: any(gang.checkpoint_step > reached for gang in scene.gangs()))


def whole_network_slows(folder: Path) -> None:
    """The job's pace collapses, so its links are tested. It must not be moved for that."""
    with started(folder, products(10, 10, 12, count=2500), gang_size=4) as scene:
        with scene.cluster.network.slowed(1_000_000):
            logs = [folder / f"{name}.log" for name in scene.cluster.nodes]
            eventually(lambda: any("no link to blame" in log.read_text() for log in logs))
        logged = "".join(log.read_text() for log in logs)
        assert "only a trickle" not in logged and "no large messages" not in logged


if __name__ == "__main__":
    require_isolation()
    globals()[sys.argv[1]](Path(sys.argv[2]))
