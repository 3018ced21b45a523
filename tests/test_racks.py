"""The loss of a whole rack, on real processes.

`python -m tests.test_racks NODES RACKS RESULTS JOBS` times it at another size.
"""

import collections
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import harrow

from .holding import held_job
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    request,
    run_command,
    strip,
    submit,
)
from .test_care import kill
from .test_repair import check_results, store_result


def findings(cluster: harrow.LocalCluster) -> dict[str, dict]:
    report = run_command("doctor", "--dir", cluster.directory, "--json").stdout
    return {finding["check"]: finding for finding in json.loads(report)["findings"]}


def files(cluster: harrow.LocalCluster, node: int) -> dict[str, int] | None:
    return request(cluster, "GET", "/v1/nodes", node=node).json().get("files")


def destroy(nodes: list[dict]) -> None:
    for node in nodes:
        kill(node)
    for node in nodes:
        shutil.rmtree(node["data"], ignore_errors=True)


def lose_a_rack(nodes: int, racks: int, results: int, jobs: int, rows: int) -> None:
    """The first rack goes, which has the most voters."""
    with (
        harrow.LocalCluster(nodes, "64MiB", racks=racks, checkpoint_seconds=1) as cluster,
        ThreadPoolExecutor(6) as pool,
    ):
        client = cluster.client()
        listed = client.nodes()
        rack_of = {node.id: node.rack for node in listed}
        assert list(rack_of.values()) == [f"rack{i * racks // nodes}" for i in range(nodes)]
        assert findings(cluster)["racks"]["health"] == "ok"
        stored = list(pool.map(lambda i: store_result(client, i), range(results)))

        problem = strip(10, rows)
        running = [submit(client, problem, gang_size=8, verify=False) for _ in range(jobs)]

        def saved_step(job: harrow.Job) -> int:
            return sum(gang.checkpoint_step for gang in job.status().gangs)

        # By then each member's capture is large enough for the widest code.
        with held_job(listed) as hold:
            hold.advance_until(lambda: all(saved_step(job) > 40 for job in running))
            saved = hold.wait_until(lambda: [saved_step(job) for job in running])
        destroy([node for node in cluster.layout["nodes"] if rack_of[node["id"]] == "rack0"])
        lost_at = time.monotonic()

        def computes_again(job: harrow.Job, step: int) -> bool:
            status = job.status()
            for gang in status.gangs:
                if all(rack_of[member] != "rack0" for member in gang.nodes):
                    assert gang.checkpoint_step >= step or gang.resumed_at >= step
                    return gang.current_step > max(step, gang.resumed_at)
            return status.state == "done"

        waiting = dict(zip(running, saved, strict=True))
        while waiting:
            del waiting[
                eventually(lambda: [j for j in waiting if computes_again(j, waiting[j])])[0]
            ]
        print(f"all jobs computed again after {time.monotonic() - lost_at:.1f} s")
        check_results(stored)

        def is_repaired() -> bool:
            live = [node for node in client.nodes() if node.alive]
            return (
                all(node.rack != "rack0" for node in live)
                and sum(node.voter for node in live) == 5
                and files(cluster, -1) == {"under_copied": 0, "lost": 0, "misplaced": 0}
            )

        eventually(is_repaired)
        print(f"five voters and three copies after {time.monotonic() - lost_at:.1f} s")
        if racks == 3:
            assert "would stop the ledger" in findings(cluster)["racks"]["found"]
        for job in running:
            assert_right(problem, job.result(10 * PATIENCE_SECONDS))


def test_one_rack_of_three_takes_no_result_and_no_checkpoint_with_it():
    lose_a_rack(nodes=9, racks=3, results=30, jobs=1, rows=40)


def test_voters_move_apart_once_slurm_names_the_racks_and_lost_files_are_shown():
    with harrow.LocalCluster(8, "64MiB") as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        assert {node.rack for node in client.nodes()} == {None}
        for node, switch in zip(nodes[5:], ["leaf1", "leaf1", "leaf2"], strict=True):
            kill(node)
            topology = {
                "SLURM_TOPOLOGY_ADDR": f"spine.{switch}.{node['id']}.example",
                "SLURM_TOPOLOGY_ADDR_PATTERN": "switch.switch.node",
            }
            subprocess.Popen(node["command"], process_group=0, env=os.environ | topology)

        def voters() -> collections.Counter:
            return collections.Counter(node.rack for node in client.nodes() if node.voter)

        eventually(lambda: voters() == {None: 2, "spine.leaf1": 2, "spine.leaf2": 1})
        assert "5 nodes name no rack" in findings(cluster)["racks"]["found"]

        job = store_result(client, 0)

        def is_shown_as_lost() -> bool:
            for folder in cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}"):
                shutil.rmtree(folder, ignore_errors=True)
            metrics = request(cluster, "GET", "/metrics/cluster").text
            return 'harrow_cluster_files{state="lost"} 1' in metrics

        eventually(is_shown_as_lost)
        assert findings(cluster)["files"]["health"] == "fault"
        listing = run_command("nodes", "--dir", cluster.directory)
        assert "spine.leaf2" in listing.stdout and "1 have none" in listing.stderr


def test_more_racks_than_nodes_are_refused():
    with pytest.raises(harrow.Refused, match="5 nodes cannot fill 6 racks"):
        harrow.LocalCluster(5, racks=6)


if __name__ == "__main__":
    lose_a_rack(*map(int, sys.argv[1:]), rows=60)
