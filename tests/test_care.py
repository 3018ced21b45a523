"""What a cluster does about its disks and its missing nodes, without being asked."""

import contextlib
import hashlib
import io
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import numpy as np
import pytest

import harrow
from bench.workloads.circuit import Grid
from bench.workloads.standard import Recipe

from .holding import held_job
from .support import PATIENCE_SECONDS, assert_right, eventually, request, strip, submit

DISK = 4 << 30


@pytest.fixture
def cluster():
    with harrow.LocalCluster(
        nodes=7, memory="64MiB", disk=DISK, checkpoint_seconds=0.5, instant_flops=0
    ) as cluster:
        yield cluster


def blobs_of(node: dict) -> list[Path]:
    folder = Path(node["data"], "store", "blobs")
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


def good_copies(cluster: harrow.LocalCluster, sha256: str) -> list[tuple[dict, Path]]:
    def is_good(file: Path) -> bool:
        try:
            return hashlib.sha256(file.read_bytes()).hexdigest() == sha256
        except FileNotFoundError:
            return False

    nodes = cluster.layout["nodes"]
    return [(node, file) for node in nodes for file in blobs_of(node) if is_good(file)]


def kill(node: dict) -> None:
    os.killpg(int(Path(node["pid_file"]).read_text()), signal.SIGKILL)


def restart(node: dict) -> None:
    subprocess.Popen(node["command"], process_group=0, stdout=subprocess.DEVNULL)


def count_alive(client: harrow.Client) -> int:
    return sum(node.alive for node in client.nodes())


def fill(node: dict, leaving: int = 0) -> Path:
    """Takes up the node's disk budget, with a file that is all hole."""
    ballast = Path(node["data"], "store", "ballast")
    ballast.touch()
    os.truncate(ballast, DISK - leaving)
    return ballast


def logging(cluster: harrow.LocalCluster, phrase: str) -> list[dict]:
    return [node for node in cluster.layout["nodes"] if phrase in Path(node["log"]).read_text()]


def checkpoints_of(node: dict) -> list[Path]:
    return list(Path(node["data"], "store", "shards").glob("*"))


def test_a_result_outlives_all_its_first_copies_and_goes_when_deleted(cluster, client):
    vector = np.arange(1.0, 301.0)
    job = client.submit([vector, vector], ["a", "b"], "ab")
    job.result(PATIENCE_SECONDS)
    sha256 = request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]["sha256"]
    (_, rotting), (_, removed), (last_holder, _), *_ = good_copies(cluster, sha256)

    rotting.write_bytes(b"rot" + rotting.read_bytes()[3:])
    removed.unlink()
    eventually(lambda: len(good_copies(cluster, sha256)) >= 3)

    kill(last_holder)
    eventually(lambda: count_alive(client) == 6)
    shutil.rmtree(last_holder["data"])
    restart(last_holder)
    eventually(lambda: len(good_copies(cluster, sha256)) >= 3)
    value = client.job(job.id).result(PATIENCE_SECONDS).value
    np.testing.assert_array_equal(value, np.outer(vector, vector))

    job.delete()
    eventually(lambda: not any(blobs_of(node) for node in cluster.layout["nodes"]))


def test_all_results_on_a_disk_that_rots_under_its_running_node_are_copied_anew(cluster, client):
    vectors = [np.arange(1.0, 301.0) + i for i in range(14)]
    jobs = [client.submit([vector, vector], ["a", "b"], "ab") for vector in vectors]
    digests = []
    for job in jobs:
        job.wait(PATIENCE_SECONDS)
        digests.append(request(cluster, "GET", f"/v1/jobs/{job.id}").json()["result"]["sha256"])

    def results_on(node: dict) -> list[Path]:
        return [file for file in blobs_of(node) if file.name in digests]

    rotten = max(cluster.layout["nodes"], key=lambda node: len(results_on(node)))
    on_rotten = results_on(rotten)
    # One more on a second disk, of a result that has no surplus copy to hide the loss.
    elsewhere = next(
        file
        for each in digests
        if len(copies := good_copies(cluster, each)) == 3
        for node, file in copies
        if node["id"] != rotten["id"]
    )
    group = int(Path(rotten["pid_file"]).read_text())
    os.killpg(group, signal.SIGSTOP)  # So that it sees all the damage at once.
    for file in [*on_rotten, elsewhere]:
        file.write_bytes(b"rot" + file.read_bytes()[3:])
    os.killpg(group, signal.SIGCONT)
    eventually(lambda: all(len(good_copies(cluster, each)) >= 3 for each in digests))


def test_a_plan_is_reused_whichever_node_is_asked(cluster):
    problem = strip(6, 20)
    kept = []
    for node in cluster.layout["nodes"][:2]:
        assert_right(problem, submit(cluster.client(node["id"]), problem).result(PATIENCE_SECONDS))
        plans = cluster.directory.glob("nodes/*/data/store/plans/*")
        kept.append({plan: plan.stat().st_mtime_ns for plan in plans})
    assert kept[0] == kept[1], "planning again would have stored the plan again"


def test_a_job_for_absent_nodes_waits_and_too_few_nodes_refuse(cluster, client):
    absent = cluster.layout["nodes"][4:]
    kill(absent[-1])
    eventually(lambda: count_alive(client) == 6)
    problem = strip(11, 12)  # Unsliced, it needs the memory of seven nodes.
    job = submit(client, problem, gang_size=7)
    eventually(lambda: job.status().state == "paused" and "7" in job.status().reason)
    assert "look for a plan for these" in job.status().reason

    for node in absent[:-1]:
        kill(node)
    eventually(lambda: count_alive(client) == 4)
    with pytest.raises(harrow.Refused, match="5 live nodes, but there are 4"):
        submit(client, problem)

    for node in absent:
        restart(node)
    assert_right(problem, job.result(PATIENCE_SECONDS))


def test_a_repairer_whose_disk_is_full_leaves_the_repairs_to_another(cluster):
    (repairer,) = eventually(lambda: logging(cluster, "taking care of repairs"))
    fill(repairer)
    vector = np.arange(1.0, 301.0)
    other = next(node for node in cluster.layout["nodes"] if node != repairer)
    job = cluster.client(other["id"]).submit([vector, vector], ["a", "b"], "ab")
    status = f"/v1/jobs/{job.id}"
    sha256 = eventually(lambda: request(cluster, "GET", status).json()["result"])["sha256"]
    holder, copy = good_copies(cluster, sha256)[0]

    kill(holder)
    copy.unlink()
    eventually(lambda: len(good_copies(cluster, sha256)) >= 3)


def test_a_job_with_no_room_for_its_result_pauses_with_the_figures_and_continues(cluster, client):
    ballasts = [fill(node, leaving=1 << 20) for node in cluster.layout["nodes"]]
    vector = np.arange(1.0, 513.0)
    job = client.submit([vector, vector], ["a", "b"], "ab")
    status = eventually(lambda: (seen := job.status()).state == "paused" and seen)
    assert re.search(r"no room for [\d.]+ [KM]iB: [\d.]+ ([KM]i)?B is free", status.reason)

    for ballast in ballasts:
        ballast.unlink()
    np.testing.assert_array_equal(job.result(PATIENCE_SECONDS).value, np.outer(vector, vector))


def test_gangs_do_without_a_node_that_lacks_room_until_it_has_some(cluster, client):
    node = cluster.layout["nodes"][-1]
    problem = strip(10, 400)

    def members(job: harrow.Job) -> list[str]:
        return [member for gang in job.status().gangs for member in gang.nodes]

    def saved_step(job: harrow.Job) -> int:
        return sum(gang.checkpoint_step for gang in job.status().gangs)

    fill(node, leaving=80 << 20)  # With little room, it measures its disk often.
    job = submit(client, problem, gang_size=7)
    eventually(lambda: saved_step(job))
    ballast = fill(node)
    eventually(lambda: logging(cluster, f"{node['id']}: its disk has no room for a checkpoint"))
    before = saved_step(job)
    eventually(lambda: saved_step(job) > before)
    assert node["id"] not in members(job)

    eventually(lambda: logging(cluster, "the disk is full"))
    job.cancel()
    job = submit(client, problem, gang_size=7)
    assert node["id"] not in eventually(lambda: members(job))
    job.cancel()

    ballast.unlink()
    eventually(lambda: logging(cluster, "the disk has room again"))
    job = submit(client, problem, gang_size=7)
    eventually(lambda: node["id"] in members(job))


def test_a_paused_job_keeps_its_checkpoint_through_two_more_losses_and_no_other(cluster, client):
    gone = submit(client, strip(2, 2))
    gone.result(PATIENCE_SECONDS)
    gone.delete()
    problem = strip(11, 40)  # Unsliced, it needs the memory of seven nodes.
    job = submit(client, problem, gang_size=7)
    assert job.status().plan.min_nodes == 7, "one loss would not pause it"
    saved = eventually(lambda: sum(gang.checkpoint_step for gang in job.status().gangs))
    *others, absent = cluster.layout["nodes"]
    kill(absent)
    shutil.rmtree(Path(absent["data"], "store"))
    eventually(lambda: logging(cluster, "is protected again"))
    for checkpoint in checkpoints_of(others[0]) + checkpoints_of(others[1]):
        shutil.rmtree(checkpoint, ignore_errors=True)

    # One of an earlier coordinator, and one of a deleted job. All are due for collection.
    orphans = [Path(others[2]["data"], "store", "shards", f"{j.id}.1.1") for j in (job, gone)]
    for orphan in orphans:
        orphan.mkdir()
    for checkpoint in checkpoints_of(others[2]):
        with contextlib.suppress(FileNotFoundError):
            os.utime(checkpoint, (time.time() - 14,) * 2)
    eventually(lambda: not any(orphan.exists() for orphan in orphans))

    restart(absent)
    (gang,) = eventually(lambda: [g for g in job.status().gangs if g.current_step > g.resumed_at])
    assert gang.resumed_at >= saved
    assert_right(problem, job.result(PATIENCE_SECONDS))
    eventually(lambda: not any(map(checkpoints_of, cluster.layout["nodes"])))


def test_one_small_disk_does_not_refuse_a_job_that_the_others_can_hold(cluster, client):
    small = cluster.layout["nodes"][-1]
    kill(small)
    eventually(lambda: count_alive(client) < len(cluster.layout["nodes"]))
    command = list(small["command"])
    command[command.index("--disk") + 1] = "1MiB"
    restart({**small, "command": command})
    eventually(lambda: count_alive(client) == len(cluster.layout["nodes"]))

    ones = np.ones(1 << 17, dtype=bool)  # 128 KiB as it is, and 2 MiB as complex doubles.
    structure = json.dumps({"inputs": [["a"]], "output": [], "size_dict": {"a": ones.size}})
    for array in (ones, ones.astype(complex)):
        np.savez(body := io.BytesIO(), network=structure, t0=array)
        reply = request(cluster, "POST", "/v1/jobs", node=-1, content=body.getvalue())
        assert reply.status_code == 503, reply.text
        assert re.search("this disk has|the limit is", reply.text)
    assert client.submit([ones], ["a"], "").result(PATIENCE_SECONDS).value == ones.size


def test_a_member_is_not_dropped_for_holding_more_than_its_share_of_a_checkpoint():
    members, capture, reserve = 10, (64 << 20) // 10, 64 << 20
    problem = Recipe("deep", Grid(2, 11, 400)).make(seed=0)  # Its checkpoints have 64 MiB.
    with harrow.LocalCluster(members, "64MiB", disk=DISK, checkpoint_seconds=3) as cluster:
        client, node = cluster.client(), cluster.layout["nodes"][-1]
        fill(node, leaving=2 * reserve)  # With little room, it measures its disk often.
        nodes = client.nodes()
        job = submit(client, problem, gang_size=members, planning_seconds=0.2)

        def saved_step() -> int:
            return sum(gang.checkpoint_step for gang in job.status().gangs)

        with held_job(nodes) as hold:
            hold.advance_until(lambda: job.status().fraction_done > 0.02)
            before = hold.advance_until(saved_step)
            # This leaves room for its own next capture, but not for its share of the shards too.
            files = Path(node["data"], "store").rglob("*")
            free = DISK - sum(file.stat().st_size for file in files if file.is_file())
            with (max(checkpoints_of(node)) / "surplus").open("wb") as surplus:
                surplus.truncate(free - reserve - 2 * capture)
            hold.advance_until(lambda: saved_step() > before)
            logs = "".join(Path(one["log"]).read_text() for one in cluster.layout["nodes"])
            regroupings = re.findall(".*(?: broke at |new block map).*", logs)
            assert node["id"] in job.status().gangs[0].nodes, "\n".join(regroupings)
        assert not logging(cluster, "its disk has no room for a checkpoint")
