"""`harrow backup` and `harrow restore`: docs/backup.md."""

import json
import os
import re
import shutil
import stat
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import harrow
from bench.memory import MemoryWatch

from .support import (
    PATIENCE_SECONDS,
    assert_right,
    assert_within_caps,
    eventually,
    request,
    run_command,
    strip,
    submit,
)

A, B = np.random.default_rng(0).random((2, 64, 64))
LONG = strip(9, 60)
SLICED = strip(6, 12)


def succeed(verb: str, folder: Path, cluster: harrow.LocalCluster) -> dict[str, Any]:
    done = run_command(verb, folder, "--dir", cluster.directory, "--json")
    assert (done.returncode, done.stderr) == (0, "")
    return json.loads(done.stdout)


def refusal(verb: str, folder: Path, cluster: harrow.LocalCluster) -> str:
    done = run_command(verb, folder, "--dir", cluster.directory)
    assert done.returncode == 2, done.stderr
    return done.stderr


def multiply(client: harrow.Client, **options: Any) -> harrow.Job:
    job = client.submit([A, B], ["ij", "jk"], "ik", **options)
    job.wait(PATIENCE_SECONDS)
    return job


def has_product(client: harrow.Client, job: str) -> bool:
    return np.allclose(client.job(job).result(PATIENCE_SECONDS).value, A @ B)


@dataclass
class Backup:
    folder: Path
    jobs: dict[str, harrow.JobStatus]  # By name, from just before.
    token: str
    revoked_token: str
    unfinished_jobs: int  # Two, unless the backup took most of a minute.


@pytest.fixture(scope="module")
def backup(tmp_path_factory) -> Backup:
    """Of a slow cluster that never saves by itself, and is gone by the time that it is used."""
    folder = tmp_path_factory.mktemp("backups") / "last night & früher"
    settings = {"checkpoint_seconds": 3600, "max_flops": 4e8}
    with harrow.LocalCluster(nodes=7, memory="64MiB", **settings) as cluster:
        client = cluster.client()
        token, revoked = client.issue_token("alice"), client.issue_token("bob")
        client.revoke_token(revoked.id)
        client.set_quota("alice", jobs=7)
        multiply(harrow.connect(cluster.addresses, token.token), name="done", idempotency_key="k")
        multiply(client, name="deleted").delete()
        options = {"planning_seconds": 0.1}
        long = submit(client, LONG, name="long", gang_size=3, verify=False, **options)
        eventually(lambda: any(gang.current_step > 20 for gang in long.status().gangs))
        sliced = submit(client, SLICED, name="sliced", min_slices=2048, **options)
        eventually(lambda: sliced.status().slices_done)
        jobs = {status.name: client.job(status.id).status() for status in client.jobs()}
        with MemoryWatch(client.nodes()) as watch:
            summary = succeed("backup", folder, cluster)
        assert_within_caps(watch)
    assert [summary[key] for key in ("jobs", "tokens", "quotas")] == [3, 2, 1]
    return Backup(folder, jobs, token.token, revoked.token, summary["unfinished_jobs"])


@pytest.fixture(scope="module")
def empty():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        yield cluster


def test_another_cluster_goes_on_from_a_backup_and_revives_nothing_with_it(backup, tmp_path):
    with harrow.LocalCluster(nodes=5, memory="96MiB") as cluster:
        client = cluster.client()
        conflicting = multiply(client, owner="alice", idempotency_key="k")
        assert conflicting.id in refusal("restore", backup.folder, cluster)
        assert len(client.jobs()) == 1 and not client.tokens()
        conflicting.delete()

        succeed("restore", backup.folder, cluster)
        done, long, sliced = (backup.jobs[name] for name in ("done", "long", "sliced"))
        assert {status.id for status in client.jobs()} == {done.id, long.id, sliced.id}
        assert client.job(sliced.id).status().slices_done >= sliced.slices_done
        assert_right(LONG, client.job(long.id).result(PATIENCE_SECONDS))
        assert_right(SLICED, client.job(sliced.id).result(PATIENCE_SECONDS))
        logs = "".join(Path(node["log"]).read_text() for node in cluster.layout["nodes"])
        resumed = re.findall(rf"job {long.id}: gang \d+ has resumed from step (\d+)", logs)
        assert resumed or backup.unfinished_jobs < 2
        assert all(int(step) >= gang.current_step for step in resumed for gang in long.gangs)

        alice = harrow.connect(cluster.addresses, backup.token)
        assert has_product(alice, done.id) and alice.quota("alice").jobs == 7
        assert multiply(alice, name="done", idempotency_key="k").id == done.id

        def status_with(token: str, path: str) -> int:
            headers = {"Authorization": f"Bearer {token}"}
            return request(
                cluster, "POST", f"{path}?folder={tmp_path}", headers=headers
            ).status_code

        for path in ("/v1/backup", "/v1/restore"):
            assert status_with(backup.token, path) == 403
            assert status_with(backup.revoked_token, path) == 401

        newer = multiply(client).id
        assert newer > sliced.id
        client.job(long.id).delete()
        client.revoke_token(client.tokens("alice")[0].id)
        client.set_quota("alice", jobs=3)
        for copy in cluster.directory.glob(f"**/blobs/{done.id}/*"):
            copy.unlink()
        assert succeed("restore", backup.folder, cluster)["jobs"] == 0
        states = {status.id: status.state for status in client.jobs()}
        assert states == dict.fromkeys([done.id, sliced.id, newer], "done")
        assert has_product(client, newer) and has_product(client, done.id)
        assert client.quota("alice").jobs == 3
        assert all(token.revoked_at for token in client.tokens())

        again = shutil.copytree(backup.folder, tmp_path / "again")
        assert succeed("backup", again, cluster)["jobs"] == 3
        assert not list(again.glob(f"*/{long.id}*"))
        succeed("restore", again, cluster)


def test_a_job_that_needed_many_small_nodes_goes_on_on_fewer_large_ones(tmp_path):
    problem = strip(10, 24)
    with harrow.LocalCluster(nodes=9, memory="32MiB", max_flops=3e8) as cluster:
        job = submit(cluster.client(), problem, verify=False, planning_seconds=0.1)
        assert job.status().plan.min_nodes > 5
        eventually(lambda: job.status().steps_done)
        succeed("backup", tmp_path, cluster)
    with harrow.LocalCluster(nodes=5, memory="128MiB") as cluster:
        succeed("restore", tmp_path, cluster)
        assert_right(problem, cluster.client().job(job.id).result(PATIENCE_SECONDS))


def test_a_backup_is_closed_to_other_users_and_holds_no_token(backup):
    for path in [backup.folder, *backup.folder.rglob("*")]:
        assert not path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO)
        assert path.is_dir() or backup.token.encode() not in path.read_bytes()


def flip_a_bit(file: Path) -> None:
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


def cut_short(file: Path) -> None:
    os.truncate(file, file.stat().st_size - 1)


@pytest.mark.parametrize("harm", [flip_a_bit, cut_short, Path.unlink])
def test_damage_to_any_one_file_is_refused_with_nothing_changed(
    backup, empty, tmp_path, harm: Callable[[Path], None]
):
    copy = shutil.copytree(backup.folder, tmp_path / "copy")
    for file in [path for path in copy.rglob("*") if path.is_file()]:
        content = file.read_bytes()
        harm(file)
        assert file.name in refusal("restore", copy, empty)
        file.write_bytes(content)
    assert not empty.client().jobs() and not empty.client().tokens()
    assert not list(empty.directory.glob("**/blobs/*"))


def test_a_folder_that_is_not_the_backup_is_refused_with_its_cause(backup, empty, tmp_path):
    packed = Path(shutil.make_archive(str(tmp_path / "packed"), "zip", backup.folder))
    for folder, cause in {
        tmp_path / "mistyped": "no folder",
        packed: "unpack it",
        backup.folder.parent: f"but {backup.folder} is",
        backup.folder / "harrow-backup": f"but {backup.folder} is",
        tmp_path: "not a backup",
    }.items():
        assert cause in refusal("restore", folder, empty)


def test_a_backup_replaces_neither_other_files_nor_a_backup_of_other_jobs(backup, empty, tmp_path):
    (tmp_path / "thesis.tex").touch()
    assert "thesis.tex" in refusal("backup", tmp_path, empty)
    before = sorted(backup.folder.rglob("*"))
    assert "which this cluster lacks" in refusal("backup", backup.folder, empty)
    assert sorted(backup.folder.rglob("*")) == before
