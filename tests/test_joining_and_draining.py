"""Nodes and hosts that come and go on purpose, while jobs run."""

import collections
import ipaddress
import json
import os
import re
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import harrow

from .holding import find_thread, held_job
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    request,
    run_command,
    strip,
    submit,
)

VECTOR = np.arange(1.0, 301.0)


def join(cluster: harrow.LocalCluster, name: str, host: str, number: int) -> subprocess.Popen:
    """A new node, on an address after the cluster's own. It is taken down with the cluster."""
    last = cluster.layout["nodes"][-1]
    ip, port = last["address"].split(":")
    home = Path(last["log"]).parent.with_name(name)
    home.mkdir()
    command = [*last["command"], "--host", host]
    own = {"--id": name, "--address": f"{ipaddress.ip_address(ip) + number}:{port}"}
    own |= {"--data": home / "data", "--log": home / "log", "--pid-file": home / "pid"}
    for flag, value in own.items():
        command[command.index(flag) + 1] = value
    return subprocess.Popen(command, process_group=0)


def hosts_of_files(cluster: harrow.LocalCluster, job: harrow.Job) -> list[set[str]]:
    """For each of the job's files: the first letters of the nodes that have it."""
    hosts = collections.defaultdict(set)
    for file in cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}/*"):
        hosts[file.name].add(file.parents[4].name[0])
    return list(hosts.values())


def stored_result(client: harrow.Client) -> harrow.Job:
    """Too large for the ledger."""
    job = client.submit([VECTOR, VECTOR], ["a", "b"], "ab")
    job.result(PATIENCE_SECONDS)
    return job


def assert_still_stored(client: harrow.Client, job: harrow.Job) -> None:
    value = client.job(job.id).result(PATIENCE_SECONDS).value
    np.testing.assert_array_equal(value, np.outer(VECTOR, VECTOR))


def logs_of(cluster: harrow.LocalCluster) -> str:
    return "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])


def checkpoint_step(job: harrow.Job, task: int = 0) -> int:
    """Spare nodes may run the check beside the answer, and each run counts its own steps."""
    gangs = job.status().gangs
    return max((gang.checkpoint_step for gang in gangs if gang.range == task), default=0)


def test_once_other_hosts_have_joined_the_first_can_be_lost_with_all_its_nodes():
    with harrow.LocalCluster(nodes=8, memory="128MiB", checkpoint_seconds=0.5) as cluster:
        client = cluster.client()
        first_host = client.nodes()
        done = stored_result(client)
        running = submit(client, strip(11, 200), gang_size=8, planning_seconds=0.3)
        eventually(lambda: checkpoint_step(running))

        for number, name in enumerate(["a1", "a2", "a3", "b1", "b2", "b3"], start=1):
            join(cluster, name, host=name[0], number=number)
        eventually(lambda: hosts_of_files(cluster, running) == [set("nab")] * 3)
        eventually(lambda: set("nab") in hosts_of_files(cluster, done))

        def voters_by_host() -> list[int]:
            return sorted(collections.Counter(n.host for n in client.nodes() if n.voter).values())

        eventually(lambda: voters_by_host() == [1, 2, 2])
        task = min(gang.range for gang in eventually(lambda: running.status().gangs))
        earlier = checkpoint_step(running, task)
        saved = eventually(lambda: (step := checkpoint_step(running, task)) > earlier and step)
        # These stay listed until there is a new coordinator, and one may have resumed before.
        old_gangs = {gang.epoch for gang in running.status().gangs}
        for node in first_host:
            os.killpg(node.pid, signal.SIGKILL)

        assert_still_stored(client, done)
        [gang] = eventually(
            lambda: [
                gang
                for gang in running.status().gangs
                if gang.epoch not in old_gangs
                and gang.resumed_at is not None
                and gang.current_step > gang.resumed_at
            ]
        )
        assert gang.range == task
        assert gang.resumed_at >= saved


def test_drained_nodes_can_be_killed_at_no_cost_and_stay_drained_until_told():
    with harrow.LocalCluster(nodes=11, memory="64MiB", checkpoint_seconds=3600) as cluster:
        client = cluster.client()
        done = stored_result(client)
        problem = strip(10, 100)
        nodes = client.nodes()
        eventually(lambda: not any(find_thread(node.pid, "compute") for node in nodes))
        job = submit(client, problem, gang_size=3)
        with ThreadPoolExecutor() as pool, held_job(nodes) as hold:
            hold.advance_until(lambda: job.status().steps_done)

            # All the voters, so also the leader and both offices; and the job's coordinator.
            coordinator = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["coordinator"]
            leaving = [node for node in client.nodes() if node.voter or node.id == coordinator]
            ids = [node.id for node in leaving]
            draining = pool.submit(run_command, "drain", "--dir", cluster.directory, *ids)
            hold.wait_until(lambda: "since a member is recalled" in logs_of(cluster))
        drained = draining.result()
        assert re.findall(r"(\w+) is safe to stop", drained.stdout) == ids, drained.stderr
        assert {node.id for node in client.nodes() if node.draining} == set(ids)
        for node in leaving:
            os.killpg(node.pid, signal.SIGKILL)

        result = job.result(PATIENCE_SECONDS)
        assert_right(problem, result)
        assert result.stats.recoveries == 0
        assert result.stats.checkpoint_bytes > 0, "the job was over before the drain"
        assert_still_stored(client, done)

        staying = [node.id for node in client.nodes() if not node.draining]
        refused = run_command("drain", "--dir", cluster.directory, *staying)
        assert "only 4 would stay" in refused.stderr

        entry = cluster.layout["nodes"][0]
        returned = subprocess.Popen(entry["command"], process_group=0)
        [node] = eventually(lambda: [n for n in client.nodes() if n.pid == returned.pid])
        assert node.draining
        undone = run_command("drain", "--dir", cluster.directory, "--undo", "--json", node.id)
        assert not json.loads(undone.stdout)["draining"]
