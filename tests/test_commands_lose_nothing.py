"""Commands succeed only if they did their work, and touch only what is theirs."""

import dataclasses
import json
import shutil
import subprocess
import sys

import numpy as np
import pytest

import harrow
from harrow import progress
from harrow.command import find_program
from harrow.network import as_network
from harrow.parts import name_of_part

from .support import PATIENCE_SECONDS, eventually, processes_naming, run_command

NETWORK = as_network([np.ones(2), np.ones(2)], ["a", "a"], "")


def test_a_command_fails_if_its_output_cannot_be_written(cluster, client, tmp_path):
    with open(tmp_path / "network.npz", "wb") as file:
        NETWORK.write(file)
    job, folder = client.submit(NETWORK), ["--dir", cluster.directory]
    for words in (
        ["run", file.name],
        ["result", job.id, *folder],
        ["result", job.id, "--json", *folder],
        ["watch", job.id, *folder],
        ["token", "issue", "ada", *folder],
        ["nodes", "--json", *folder],
    ):
        with open("/dev/full", "w") as full:
            done = subprocess.run([find_program(), *words], stdout=full, timeout=PATIENCE_SECONDS)
        assert done.returncode == 3, words


@pytest.mark.parametrize("flags", [[], ["--json"]])
def test_a_jobs_name_cannot_control_a_terminal(cluster, client, flags):
    name = "\x1b[2K\rforged\n\x9b8m\u202eé名"
    job = client.submit(NETWORK, name=name)
    folder = ["--dir", cluster.directory]
    listing = run_command("jobs", "--name", name, *flags, *folder).stdout
    status = run_command("status", job.id, *flags, *folder).stdout
    assert all(line.isprintable() for line in (listing + status).split("\n"))
    assert "\nforged" not in listing and "é名" in listing
    if flags:
        assert json.loads(listing)["jobs"][-1]["name"] == json.loads(status)["name"] == name


def test_a_jobs_name_cannot_control_a_terminal_through_the_progress_bar(client):
    job = client.submit(NETWORK, name="\x1b[2K\nforged\u202eé名")
    status = dataclasses.replace(job.status(), reason="\x9b8m")
    for text in (progress.describe(status), str(harrow.JobFailed(status))):
        assert text.isprintable() and "8m" in text
    assert "é名" in progress.describe(status)


def test_a_local_cluster_leaves_alone_a_later_one_in_its_folder(tmp_path):
    first = harrow.LocalCluster(5, "64MiB", directory=tmp_path / "cluster")
    run_command("down", "--dir", first.directory)
    with harrow.LocalCluster(5, "64MiB", directory=first.directory) as second:
        first.close()
        assert (second.directory / "cluster.json").exists()
        assert len(second.client().nodes()) == 5
    assert not processes_naming(tmp_path) and not list(tmp_path.iterdir())


def test_down_keeps_the_secrets_that_up_found(tmp_path):
    found = tmp_path / "cluster.secret"
    found.touch(0o600)
    found.write_text("5" * 64)
    with harrow.LocalCluster(5, "64MiB", directory=tmp_path):
        assert (tmp_path / "admin.token").exists()
    assert list(tmp_path.iterdir()) == [found] and found.read_text() == "5" * 64


def test_a_forked_childs_exit_leaves_its_parents_cluster_alone():
    script = """
import os, sys, harrow
with harrow.LocalCluster(5, "64MiB") as cluster:
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
    assert len(cluster.client(patience=10).nodes()) == 5
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=PATIENCE_SECONDS)


@pytest.mark.parametrize("kept", [False, True])
def test_pythons_exit_removes_its_cluster_unless_the_data_was_to_be_kept(tmp_path, kept):
    script = f"""
import harrow
cluster = harrow.LocalCluster(5, "64MiB", directory={str(tmp_path / "own")!r})
if {kept}:
    harrow.command.run("down", "--dir", cluster.directory, "--keep-data")
"""
    subprocess.run([sys.executable, "-c", script], check=True, timeout=PATIENCE_SECONDS)
    assert (tmp_path / "own" / "cluster.json").exists() == kept
    assert not processes_naming(tmp_path / "own")


def test_the_data_is_also_kept_if_python_ends_as_soon_as_a_node_has_stopped(tmp_path):
    folder = tmp_path / "own"
    script = f"""
import os, select, harrow
nodes = harrow.LocalCluster(7, "64MiB", directory={str(folder)!r}).layout["nodes"]
last = os.pidfd_open(int(open(nodes[-1]["pid_file"]).read()))
print(flush=True)
select.select([last], [], [])
"""
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as python:
        python.stdout.readline()
        run_command("down", "--dir", folder, "--keep-data")
    eventually(lambda: not processes_naming(folder))
    assert (folder / "cluster.json").exists()


def test_up_refuses_flags_that_a_kept_cluster_would_not_get(tmp_path):
    folder = tmp_path / "kept"
    own = ("--dir", folder, "--memory", "64MiB", "--threads", 2, "--no-bind")
    try:
        assert run_command("up", "--nodes", 1, *own).returncode == 0
        run_command("down", "--dir", folder, "--keep-data")
        for flags in (["--tls"], ["--memory", "128MiB"], ["--threads", 1], ["--disk", "1GiB"]):
            up = run_command("up", "--dir", folder, *flags)
            assert up.returncode == 2 and flags[0] in up.stderr, up
            assert not processes_naming(folder)
        assert run_command("up", *own).returncode == 0
    finally:
        run_command("down", "--dir", folder, "--discard")


def test_a_copied_cluster_runs_in_its_own_folder(tmp_path, monkeypatch):
    original, copy = tmp_path / "original", tmp_path / "copy"
    monkeypatch.setenv("HARROW_DIR", str(copy))
    try:
        up = run_command("up", "--dir", original, "--nodes", 5, "--memory", "64MiB", "--no-bind")
        assert up.returncode == 0, up.stderr
        run_command("down", "--dir", original, "--keep-data")
        subprocess.run(["cp", "-a", "--sparse=always", original, copy], check=True)
        assert run_command("up", "--dir", copy).returncode == 0
        assert processes_naming(copy) and not processes_naming(original)
        shutil.rmtree(original)
        assert harrow.connect().submit(NETWORK).result(PATIENCE_SECONDS).value == 2
    finally:
        run_command("down", "--dir", original, "--discard")
        run_command("down", "--dir", copy, "--discard")
    assert not processes_naming(tmp_path) and not list(tmp_path.iterdir())


def test_an_older_job_does_not_stand_in_for_a_call_whose_job_is_a_part(cluster, client):
    name = "é" * 100  # Its part's name is cut within a character.
    older = client.submit(NETWORK, name=name)
    part = client.submit(NETWORK, name=name_of_part(name))
    for command in ("result", "delete"):
        done = run_command(command, name, "--dir", cluster.directory)
        assert done.returncode != 0 and part.id in done.stderr and not done.stdout
    assert client.job(older.id).name == name
    newer = client.submit(NETWORK, name=name)
    assert newer.id in run_command("status", name, "--dir", cluster.directory).stdout
