"""`pip install` of the project's git URL, as of its last commit. `make deployment` runs this."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
JOB = """
import numpy as np, harrow
a, b = np.random.default_rng(0).normal(size=(2, 64, 64))
assert np.allclose(harrow.einsum("ab,bc", a, b), a @ b)
with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
    assert np.allclose(harrow.einsum("ab,bc", a, b, client=cluster.client(), gang_size=3), a @ b)
print(harrow.command.find_program())
"""


@pytest.fixture
def venv(tmp_path):
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "env"], check=True)
    return tmp_path / "env"


def run(venv, *command, **variables):
    environment = {k: v for k, v in os.environ.items() if not k.startswith(("HARROW", "PYTHON"))}
    return subprocess.run(
        [venv / "bin" / command[0], *command[1:]],
        cwd=venv,
        env=environment | variables,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    )


def install(venv, **variables):
    return run(venv, "pip", "install", f"git+file://{ROOT}", **variables)


def path_without_packages(folder, *packages):
    """A PATH whose dpkg-query does not know the packages."""
    program = folder / "dpkg-query"
    program.write_text(
        f'#!/bin/sh\ncase "$*" in {"|".join(f"*{name}*" for name in packages)}) exit 1;; esac\n'
        'exec /usr/bin/dpkg-query "$@"\n'
    )
    program.chmod(0o755)
    return f"{folder}:{os.environ['PATH']}"


def test_pip_installs_the_whole_of_harrow(venv):
    installed = install(venv)
    assert installed.returncode == 0, installed.stdout
    job = run(venv, "python", "-c", JOB)
    assert job.returncode == 0, job.stdout
    assert Path(job.stdout.splitlines()[-1]).is_relative_to(venv)
    assert run(venv, "harrow", "--version").returncode == 0


def test_pip_names_the_missing_packages_and_the_way_to_the_client_alone(venv, tmp_path):
    path = path_without_packages(tmp_path, "libzip-dev", "libboost")
    refused = install(venv, PATH=path)
    assert refused.returncode != 0
    assert "libboost1.81-dev (or libboost1.83-dev) libzip-dev\n" in refused.stdout
    assert "HARROW_CLIENT_ONLY=1" in refused.stdout

    assert install(venv, PATH=path, HARROW_CLIENT_ONLY="1").returncode == 0
    assert run(venv, "python", "-c", "from harrow import connect").returncode == 0
    assert not (venv / "bin/harrow").exists()
