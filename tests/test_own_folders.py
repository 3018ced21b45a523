"""Secrets are written only in a folder that is ours, and taken from none that was planted."""

import os
import subprocess
from pathlib import Path

import pytest

from harrow.command import find_program

from .support import run_command

NEIGHBOUR = 60002

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


@pytest.fixture
def shared(tmp_path) -> Path:
    """A folder like /tmp."""
    (folder := tmp_path / "shared").mkdir()
    folder.chmod(0o1777)
    return folder


def plant(path: Path, mode: int = 0o777) -> Path:
    path.mkdir()
    path.chmod(mode)
    os.chown(path, NEIGHBOUR, NEIGHBOUR)
    return path


def assert_node_refuses(tmp_path: Path, data: Path, reason: str) -> None:
    run_command("certificates", tmp_path / "certificates")
    # It gets no further than its folder: the address is not of this host.
    command = ["node", "--id", "x", "--address", "192.0.2.1", "--voters", "192.0.2.1"]
    command += ["--memory", "64MiB", "--certificates", tmp_path / "certificates", "--data", data]
    refusal = run_command(*command)
    assert refusal.returncode == 2 and reason in refusal.stderr, refusal.stderr


@needs_root
def test_a_node_refuses_a_folder_that_another_user_made_or_leads_to(tmp_path, shared):
    assert_node_refuses(tmp_path, plant(shared / "data"), "another user")
    assert_node_refuses(tmp_path, plant(shared / "above", 0o755) / "data", "another user")
    (shared / "link").symlink_to(tmp_path)
    os.lchown(shared / "link", NEIGHBOUR, NEIGHBOUR)
    assert_node_refuses(tmp_path, shared / "link" / "data", "another user")
    (tmp_path / "own link").symlink_to(shared / "above")
    assert_node_refuses(tmp_path, tmp_path / "own link" / "data", "another user")


@needs_root
def test_a_node_refuses_its_own_open_folder_if_another_user_has_put_something_in(tmp_path, shared):
    plant(shared / "ledger")
    for _ in range(2):
        assert_node_refuses(tmp_path, shared, "another user")


def test_a_node_refuses_a_folder_that_anyone_could_replace(tmp_path, shared):
    shared.chmod(0o777)
    assert_node_refuses(tmp_path, shared / "data", "chmod o-w")


@needs_root
@pytest.mark.parametrize("has_secrets", [False, True])
def test_no_command_makes_or_adopts_secrets_in_another_users_folder(shared, has_secrets):
    folder = plant(shared / "planted", 0o755)
    for name in ("cluster.secret", "admin.token") * has_secrets:
        (folder / name).write_text("0" * 64)
        (folder / name).chmod(0o600)
    before = sorted(folder.iterdir())
    up = ("up", "--nodes", 5, "--memory", "64MiB", "--parent", os.getpid(), "--dir")
    for command in (("certificates",), up):
        refusal = run_command(*command, folder)
        assert refusal.returncode == 2 and "another user" in refusal.stderr
    assert sorted(folder.iterdir()) == before


@needs_root
def test_a_folder_that_root_gave_to_another_user_may_lie_on_the_way(tmp_path):
    assert run_command("certificates", plant(tmp_path / "project", 0o775) / "ours").returncode == 0


def test_a_careless_umask_opens_no_folder(shared):
    subprocess.run([find_program(), "certificates", shared / "a" / "b"], umask=0, check=True)
    assert not any(path.stat().st_mode & 0o022 for path in shared.rglob("*"))
