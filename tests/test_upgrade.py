"""What a release stored opens under every later one, and releases roll under running jobs."""

import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import tarfile
import tempfile
from pathlib import Path

import numpy as np
import pytest

import harrow
from harrow import command
from harrow.command import find_program

from .releases.record import keyed_network
from .support import (
    PATIENCE_SECONDS,
    assert_right,
    eventually,
    processes_naming,
    run_command,
    solve,
    strip,
    submit,
    submit_endless_job,
)

RELEASES = [Path(__file__).parent / f"releases/format-{number}.tar.xz" for number in (6, 7, 8, 9)]
NEXT_FORMAT = Path(find_program()).resolve().parent / "harrow_next"
needs_next_format = pytest.mark.skipif(not NEXT_FORMAT.exists(), reason="`make test` builds it")


@pytest.fixture(scope="module", params=RELEASES, ids=lambda archive: archive.name)
def upgraded(request, tmp_path_factory):
    """A way to connect with a token, and what the cluster held when it was stopped."""
    folder = tmp_path_factory.mktemp("release") / "cluster"
    with tarfile.open(request.param) as archive:
        archive.extractall(folder.parent)
    # Its addresses are in its ledger, so only one copy at a time can run on a host.
    with open(Path(tempfile.gettempdir()) / f"harrow-{request.param.name}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.MonkeyPatch.context() as patch:
            # A kept cluster refuses other settings than its own.
            patch.delenv("HARROW_INSTANT_FLOPS", raising=False)
            patch.delenv("HARROW_MAX_FLOPS", raising=False)
            layout = command.report("up", "--dir", folder, "--parent", str(os.getpid()))

        def connect(token=None):
            token = token or Path(layout["token_file"]).read_text().strip()
            return harrow.connect(layout["addresses"], token)

        layout["release"] = int(re.findall(r"\d+", request.param.name)[0])
        yield connect, layout | json.loads((folder.parent / "expected.json").read_text())
        command.run("down", "--dir", folder, "--keep-data")
    shutil.rmtree(folder)


def assert_as_recorded(result, recorded):
    value = np.array(recorded["real"]) + 1j * np.array(recorded["imag"])
    assert np.shape(result.value) == value.shape
    assert np.abs(result.value - value).max() < 1e-10 * np.abs(value).max()


def test_unfinished_jobs_go_on_from_their_checkpoints_or_get_new_checks(upgraded):
    connect, expected = upgraded
    for name, recorded in expected["unfinished"].items():
        job = connect().job(recorded["id"])
        assert job.status().steps_done >= recorded["steps_done"]
        result = job.result(PATIENCE_SECONDS)
        assert_as_recorded(result, recorded)
        assert result.assurance == "measured"
        assert name != "fallback" or result.stats.runs >= 3 + 2
    logs = "".join(Path(node["log"]).read_text() for node in expected["nodes"])
    job = expected["unfinished"]["distributed"]["id"]
    if expected["release"] == 7:  # Its check of a complex network took care in only some sums.
        assert f"job {job}: planned again" in logs
    else:
        assert re.search(rf"job {job}: gang \d+ has resumed from step [1-9]", logs)
        assert f"job {job}: planned again" not in logs


def test_results_and_keys_are_kept_and_what_was_ended_stays_so(upgraded):
    connect, expected = upgraded
    client = connect(expected["token"])
    for recorded in expected["done"].values():
        assert_as_recorded(client.job(recorded["id"]).result(PATIENCE_SECONDS), recorded)
    assert (client.job("environments").result().environments[0].value == 1).all()
    again = client.submit(*keyed_network(), name="keyed", idempotency_key="the key")
    assert again.id == expected["done"]["keyed"]["id"]
    assert client.job(expected["cancelled"]).status().state == "cancelled"
    assert expected["deleted"] not in [job.id for job in client.jobs()]
    solve(client, strip(3, 4))


def test_tokens_revocations_and_quotas_are_kept(upgraded):
    connect, expected = upgraded
    quota = connect(expected["token"]).quota("ising")
    assert (quota.jobs, quota.upload_bytes) == (17, 123_456_789)
    with pytest.raises(harrow.HarrowError, match="token"):
        connect(expected["revoked_token"]).jobs()


@pytest.mark.parametrize("release", [7, 8, 9])
def test_a_released_backup_restores_whole(tmp_path, release):
    with tarfile.open(Path(__file__).parent / f"releases/backup-{release}.tar.xz") as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with harrow.LocalCluster(nodes=7, memory="128MiB") as cluster:
        done = run_command("restore", "--dir", cluster.directory, tmp_path / "backup")
        assert done.returncode == 0, done.stderr

        def connect(token=None):
            return harrow.connect(cluster.layout["addresses"], token) if token else cluster.client()

        restored = connect, cluster.layout | expected | {"release": release}
        test_tokens_revocations_and_quotas_are_kept(restored)
        test_unfinished_jobs_go_on_from_their_checkpoints_or_get_new_checks(restored)
        test_results_and_keys_are_kept_and_what_was_ended_stays_so(restored)


def stop(node):
    os.kill(int(Path(node["pid_file"]).read_text()), signal.SIGINT)
    eventually(lambda: not processes_naming(Path(node["data"])))


def restart(cluster, node, program):
    stop(node)
    process = subprocess.Popen([program, *node["command"][1:]], stderr=subprocess.DEVNULL)

    def is_whole():
        nodes = cluster.client().nodes()
        is_back = any(one.pid == process.pid and one.alive for one in nodes)
        return is_back and sum(one.voter and one.alive for one in nodes) == 5

    eventually(is_whole)


@needs_next_format
def test_the_next_release_rolls_under_running_jobs_and_then_turns_this_one_away(tmp_path):
    problem = strip(6, 30)
    with harrow.LocalCluster(
        nodes=6, memory="64MiB", checkpoint_seconds=1, tls=True, instant_flops=0
    ) as cluster:
        client, nodes = cluster.client(), cluster.layout["nodes"]
        endless = submit_endless_job(client)
        jobs = []
        # Until the last node has it, an upgrade can be taken back.
        steps = [(nodes[-1], NEXT_FORMAT), (nodes[-1], find_program())]
        for node, program in [*steps, *((node, NEXT_FORMAT) for node in nodes)]:
            jobs.append(submit(client, problem))
            restart(cluster, node, program)
        steps_done = endless.status().steps_done
        eventually(lambda: endless.status().steps_done > steps_done)
        endless.cancel()
        for job in jobs:
            assert_right(problem, job.result(PATIENCE_SECONDS))

        last = nodes[-1]
        mark = Path(last["data"]) / "format"
        eventually(lambda: b"next" in mark.read_bytes())
        stop(last)
        changes = {last["id"]: "stranger", last["data"]: tmp_path / "data"}
        flags = [changes.get(word, word) for word in last["command"][2:]]
        del flags[flags.index("--log") : flags.index("--log") + 2]
        assert "incompatible versions" in run_command("doctor", *flags).stdout
        done = run_command("node", *flags)
        assert done.returncode == 2
        assert "its cluster runs next (format" in done.stderr
        assert "stranger" not in [node.id for node in client.nodes()]
        solve(client, strip(3, 4))

        shutil.rmtree(tmp_path / "data")
        (tmp_path / "data").mkdir()
        shutil.copy(mark, tmp_path / "data")
        done = run_command("node", *flags)
        assert done.returncode == 2
        assert "was written by Harrow" in done.stderr
        assert os.listdir(tmp_path / "data") == ["format"]
