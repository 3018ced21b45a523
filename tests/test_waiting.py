"""Waiting for jobs: by name, many at once, and with a bar in a real terminal and a real kernel."""

import os
import pty
import re
import select
import signal
import subprocess
import sys

import pytest

import harrow
from harrow.command import find_program

from .support import PATIENCE_SECONDS, environment_for, run_command, submit_endless_job

TIME_LEFT = r"about [\d.]+ (s|min|minutes|h|hours) left"
WAIT = "import harrow; harrow.connect().job('endless').result()"


def submit_number(client, number, **options):
    return client.submit([number], [()], **options)


@pytest.fixture(scope="module")
def endless(cluster):
    with cluster.client() as client:
        job = submit_endless_job(client, name="endless")
        yield job
        job.delete()


def test_a_name_means_its_owners_newest_job(cluster, client):
    name, where = "scan 7/β?&", ("--dir", cluster.directory)
    older, newer = (submit_number(client, number, name=name) for number in (1, 2))
    theirs = submit_number(client, 3, name=name, owner="another")
    assert client.job(name).result().value == 2
    assert client.job(name, owner="another").id == theirs.id
    assert client.job(older.id).name == name
    assert newer.id in run_command("status", name, *where).stdout
    assert theirs.id in run_command("status", name, "--owner", "another", *where).stdout

    for _ in (newer, older):
        assert run_command("delete", name, *where).returncode == 0
    assert "no job named" in run_command("cancel", name, *where).stderr
    for absent in (name, "", "..", older.id):
        with pytest.raises(harrow.NotFound):
            client.job(absent)
    assert theirs.result().value == 3


def test_as_completed_yields_each_job_once_however_it_ends(client):
    quick = [submit_number(client, number) for number in range(1, 13)]
    assert [job.result().value for job in quick] == list(range(1, 13))
    cancelled, deleted = submit_endless_job(client), submit_endless_job(client)
    jobs = harrow.as_completed([cancelled, deleted, *quick, *quick], PATIENCE_SECONDS)
    assert [next(jobs) for _ in quick] == quick

    with pytest.raises(TimeoutError, match="2 of 3 jobs"):
        list(harrow.as_completed([cancelled, deleted, quick[0]], timeout=1))
    deleted.delete()
    assert next(jobs) is deleted
    cancelled.cancel()
    assert list(jobs) == [cancelled]
    with pytest.raises(harrow.JobFailed, match="cancelled"):
        cancelled.result()


@pytest.mark.parametrize("client_kind", ["python", "as_completed", "command"])
def test_a_terminal_shows_a_bar_and_ctrl_c_leaves_the_job_running(cluster, endless, client_kind):
    many = "import harrow; list(harrow.as_completed([harrow.connect().job('endless')]))"
    command, advice = {
        "python": ([sys.executable, "-c", WAIT], f"client.job('{endless.id}')"),
        "as_completed": ([sys.executable, "-c", many], "client.jobs()"),
        "command": ([find_program(), "watch", "endless"], f"harrow result {endless.id}"),
    }[client_kind]
    screen, terminal = pty.openpty()
    # A test run in the background would pass on that it ignores SIGINT.
    process = subprocess.Popen(
        ["env", "--default-signal=INT", *command],
        stdout=terminal,
        stderr=terminal,
        env=environment_for(cluster),
    )
    os.close(terminal)

    def read_until(pattern):
        shown = ""
        while not re.search(pattern, shown):
            assert select.select([screen], [], [], PATIENCE_SECONDS)[0], shown
            shown += os.read(screen, 4096).decode()

    try:
        read_until(rf"\r\[[#-]+\] .*{TIME_LEFT}")
        process.send_signal(signal.SIGINT)
        read_until(re.escape(advice))
        assert process.wait(PATIENCE_SECONDS) == -signal.SIGINT
    finally:
        process.kill()
        os.close(screen)
    assert not endless.status().ended


def test_a_notebook_shows_a_bar_and_an_interrupt_leaves_the_job_running(cluster, endless):
    jupyter = pytest.importorskip("jupyter_client.manager")
    manager, kernel = jupyter.start_new_kernel(PATIENCE_SECONDS, env=environment_for(cluster))
    outputs, interrupted = [], []

    def receive(message):
        outputs.append(str(message["content"]))
        redrawn = message["msg_type"] == "update_display_data"
        if redrawn and not interrupted and re.search(f"<progress.*{TIME_LEFT}", outputs[-1]):
            interrupted.append(True)
            manager.interrupt_kernel()

    try:
        reply = kernel.execute_interactive(WAIT, output_hook=receive, timeout=PATIENCE_SECONDS)
    finally:
        kernel.stop_channels()
        manager.shutdown_kernel(now=True)
    assert reply["content"]["ename"] == "KeyboardInterrupt"
    assert any(endless.id in output and "goes on" in output for output in outputs)
    assert not endless.status().ended


def test_a_client_finds_the_cluster_by_the_variable_that_up_prints(cluster, monkeypatch, tmp_path):
    for variable in ("HARROW_ADDRESS", "HARROW_TOKEN_FILE"):
        monkeypatch.delenv(variable, raising=False)
    monkeypatch.setenv("HARROW_DIR", str(cluster.directory))
    with harrow.connect() as client:
        assert {node.address for node in client.nodes()} == set(cluster.addresses)
    monkeypatch.setenv("HARROW_DIR", str(tmp_path))
    with pytest.raises(harrow.Refused, match="no cluster in"):
        harrow.connect()
