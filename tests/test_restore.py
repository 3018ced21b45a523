"""Backups and restores that meet other jobs, full disks, drains and other backups."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow.command import find_program

from .support import PATIENCE_SECONDS, environment_for, eventually, run_command, strip, submit
from .test_backup import has_product, multiply, refusal, succeed


def number(client: harrow.Client, value: float, **options: str) -> harrow.Job:
    job = client.submit([np.array([value]), np.ones(1)], ["i", "i"], "", **options)
    job.wait(PATIENCE_SECONDS)
    return job


@pytest.fixture(scope="module")
def old() -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def new() -> Iterator[harrow.LocalCluster]:
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        yield cluster


def test_a_name_means_the_newest_job_though_an_older_one_is_restored(old, new, tmp_path):
    client = new.client()
    # Until the older job has the greater id.
    while True:
        for _ in range(30):
            older = number(old.client(), 2, name="energy")
        if number(client, 3, name="energy").id < older.id:
            break
    succeed("backup", tmp_path, old)
    succeed("restore", tmp_path, new)
    newest = client.job("energy")
    assert newest.result().value == 3 and client.jobs()[-1].id == newest.id
    assert newest.id in run_command("status", "energy", "--dir", new.directory, "--json").stdout
    assert number(client, 4, name="energy").id == client.job("energy").id


def test_and_also_after_a_second_backup_to_the_same_folder(tmp_path):
    with harrow.LocalCluster(nodes=5, memory="64MiB") as first:
        for _ in range(30):  # So that the older jobs have the greater ids.
            number(first.client(), 2, name="energy")
        succeed("backup", tmp_path, first)
    with harrow.LocalCluster(nodes=5, memory="64MiB") as second:
        number(second.client(), 3, name="energy")
        succeed("restore", tmp_path, second)
        listing = [job.id for job in second.client().jobs()]
        succeed("backup", tmp_path, second)
    with harrow.LocalCluster(nodes=5, memory="64MiB") as third:
        succeed("restore", tmp_path, third)
        assert [job.id for job in third.client().jobs()] == listing
        assert third.client().job("energy").result().value == 3


def test_a_backup_keeps_a_deletion_that_only_the_folder_has(old, new, tmp_path):
    job = multiply(old.client())
    succeed("backup", tmp_path, old)
    succeed("restore", tmp_path, new)
    new.client().job(job.id).delete()
    jobs = succeed("backup", tmp_path, new)["jobs"]
    succeed("restore", tmp_path, old)
    done = run_command("backup", tmp_path, "--dir", old.directory)
    assert done.returncode == 0 and job.id in done.stderr and f": {jobs} job" in done.stdout


def test_a_backup_with_any_part_that_everyone_may_change_is_refused(old, tmp_path):
    multiply(old.client())
    succeed("backup", tmp_path, old)
    for path in tmp_path.rglob("*"):
        mode = path.stat().st_mode
        path.chmod(mode | 0o002)
        assert "every user" in refusal("restore", tmp_path, old)
        path.chmod(mode)


def copies(cluster: harrow.LocalCluster, job: str) -> set[str]:
    holds = lambda node: list(Path(node["data"]).glob(f"store/blobs/{job}/*"))  # noqa: E731
    return {node["id"] for node in cluster.layout["nodes"] if holds(node)}


def test_a_restore_heeds_a_drain_and_a_key_that_come_while_it_loads_files(old, new, tmp_path):
    vector = np.arange(700.0)
    jobs = [old.client().submit([vector, vector + i], ["i", "j"], "ij") for i in range(12)]
    keyed = old.client().submit([np.ones(1500), vector], ["i", "j"], "ij", idempotency_key="k")
    for job in [*jobs, keyed]:
        job.wait(PATIENCE_SECONDS)
    succeed("backup", tmp_path, old)

    nodes = new.client().nodes()
    maker = next(node for node in nodes if node.voter)
    drained = next(node for node in nodes if not node.voter)
    client = harrow.connect([drained.address], new.token)
    command = [find_program(), "restore", tmp_path, "--address", maker.address]
    environment = environment_for(new)
    with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE, text=True) as restore:
        while not any(drained.id in copies(new, job.id) for job in jobs):
            if restore.poll() is not None:
                break
        os.kill(maker.pid, signal.SIGSTOP)
        try:
            drain = [find_program(), "drain", drained.id, "--no-wait", "--address", drained.address]
            subprocess.run(drain, env=environment, check=True)
            known_to_the_drain = {status.id for status in client.jobs()}
            own = None if keyed.id in known_to_the_drain else number(client, 1, idempotency_key="k")
        finally:
            os.kill(maker.pid, signal.SIGCONT)
        complaint = restore.communicate(timeout=PATIENCE_SECONDS)[1]
    for job in {job.id for job in jobs} - known_to_the_drain:
        assert len(copies(new, job) - {drained.id}) >= 3 or restore.returncode == 2
    if own:
        assert restore.returncode != 0 and keyed.id in complaint
        assert number(client, 1, idempotency_key="k").id == own.id


def lose_files(cluster: harrow.LocalCluster, jobs: list[str]) -> None:
    """All copies at once. A running cluster would repair the first from the third."""
    pids = [node.pid for node in cluster.client().nodes()]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for job in jobs:
            for folder in list(cluster.directory.glob(f"nodes/*/data/store/blobs/{job}")):
                shutil.rmtree(folder, ignore_errors=True)  # Its node may not have stopped yet.
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_a_backup_names_every_job_that_it_lacks(old, tmp_path):
    jobs = [multiply(old.client(), planning_seconds=0.01).id for _ in range(22)]
    lose_files(old, jobs)
    done = run_command("backup", tmp_path, "--dir", old.directory)
    assert done.returncode == 1 and all(job in done.stderr for job in jobs)


def test_a_restore_names_a_job_that_has_lost_a_file_which_is_newer_than_the_backup(tmp_path):
    chain = [np.eye(64)] * 200, [(k, k + 1) for k in range(200)], (0, 200)
    with harrow.LocalCluster(nodes=5, memory="64MiB", max_flops=1e5, instant_flops=0) as slow:
        job = slow.client().submit(*chain, planning_seconds=0.1, whole_tensors=True, symmetry=False)
        done = run_command("backup", tmp_path, "--dir", slow.directory, "--save-seconds=0")
        assert done.returncode == 0 and not job.status().ended
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        succeed("restore", tmp_path, cluster)
        cluster.client().job(job.id).wait(PATIENCE_SECONDS)
        succeed("restore", tmp_path, cluster)
        lose_files(cluster, [job.id])
        done = run_command("restore", tmp_path, "--dir", cluster.directory)
        assert done.returncode == 1 and f"{job.id}: it has got its result since" in done.stderr


def test_a_checkpoint_that_the_disks_cannot_hold_is_named_and_blocks_nothing_else(tmp_path):
    def start_large_job(client: harrow.Client) -> harrow.Job:
        job = submit(client, strip(10, 250), verify=False, planning_seconds=0.1)
        eventually(lambda: job.status().steps_done > 100)
        return job

    with harrow.LocalCluster(nodes=6, memory="64MiB", max_flops=3e9) as cluster:
        client = cluster.client()
        client.issue_token("alice")
        large = start_large_job(client)
        small = multiply(client)
        succeed("backup", tmp_path / "first", cluster)
    with harrow.LocalCluster(nodes=6, memory="64MiB", disk="12MiB", max_flops=3e9) as cluster:
        client = cluster.client()
        done = run_command("restore", tmp_path / "first", "--dir", cluster.directory)
        assert done.returncode == 1 and large.id in done.stderr
        assert [status.id for status in client.jobs()] == [small.id]
        assert has_product(client, small.id) and client.tokens("alice")

        unsaved = start_large_job(client)
        done = run_command("backup", tmp_path / "second", "--dir", cluster.directory)
        assert f"job {unsaved.id}: it could not save" in done.stderr


def test_equal_jobs_are_all_fitted_to_smaller_nodes(tmp_path):
    with harrow.LocalCluster(nodes=9, memory="48MiB", max_flops=2e8) as cluster:
        options = {"verify": False, "planning_seconds": 0.1, "gang_size": 1}
        jobs = [submit(cluster.client(), strip(9, 60 + i), **options) for i in range(8)]
        eventually(lambda: all(job.status().steps_done > 20 for job in jobs))
        succeed("backup", tmp_path, cluster)
    with harrow.LocalCluster(nodes=8, memory="32MiB", max_flops=2e8) as cluster:
        succeed("restore", tmp_path, cluster)
        assert all(cluster.client().job(job.id).status().plan.min_nodes > 1 for job in jobs)
