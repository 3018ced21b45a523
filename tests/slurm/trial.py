"""deploy/slurm/harrow.sbatch on a real Slurm. `make deployment` runs this; `make test` does not."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from harrow.command import find_program

from ..faults.host.namespaces import ENVIRONMENT, isolated
from ..support import PATIENCE_SECONDS

ROOT = Path(__file__).parents[2]
SCRIPT = ROOT / "deploy/slurm/harrow.sbatch"
NIGHT = f"{sys.executable} -m tests.slurm.night"
# Slurm's queue is empty only once all of the job has ended.
AFTERWARDS = """
while [[ $(squeue --noheader) ]]; do sleep 0.2; done
scontrol show job 1 | grep -oE '(JobState|ExitCode)=[^ ]*' | head -2
cat slurm-1.out
echo "left: $(cat /proc/[0-9]*/comm | grep -xE 'harrow|etcd')$(ls scratch)."
"""

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="Slurm's daemons need root")


def try_out(folder: Path, commands: str) -> str:
    """What the commands and the job printed. No process, data or secret may be left."""
    (folder / "scratch").mkdir()
    settings = {
        "HARROW_PROGRAM": find_program(),
        "HARROW_SCRATCH": str(folder / "scratch"),
        "PYTHONPATH": str(ROOT),
    }
    command = [ROOT / "tests/slurm/with-slurm", folder, "bash", "-c", commands + AFTERWARDS]
    done = subprocess.run(
        isolated(command),
        env=ENVIRONMENT | settings,
        stdout=subprocess.PIPE,
        text=True,
        timeout=PATIENCE_SECONDS,
    )
    print(done.stdout)
    assert done.stdout.endswith("left: .\n")
    assert not list(folder.glob("harrow-1/certificates"))
    return done.stdout


def test_a_script_gets_right_answers_from_three_hosts_though_a_node_dies(tmp_path):
    output = try_out(tmp_path, f"sbatch -N 3 --ntasks-per-node 2 --mem 300M {SCRIPT} {NIGHT}")
    assert "right on 6 nodes of 3 hosts" in output
    assert "JobState=COMPLETED" in output
    assert sum("stopping" in log.read_text() for log in tmp_path.glob("harrow-1/logs/*")) == 5


def test_one_host_will_do_and_the_job_fails_as_its_command_does(tmp_path):
    options = "-N 1 --ntasks-per-node 5 --mem 600M"
    output = try_out(tmp_path, f"sbatch {options} {SCRIPT} sh -c '{NIGHT}; exit 7'")
    assert "right on 5 nodes of 1 hosts" in output
    assert "ExitCode=7:0" in output


def test_without_a_command_it_serves_others_until_it_is_cancelled(tmp_path):
    output = try_out(
        tmp_path,
        f"""
        sbatch -N 3 --ntasks-per-node 2 --mem 300M {SCRIPT}
        until grep -qs 'is ready' slurm-1.out; do sleep 0.2; done
        source harrow-1/env
        {NIGHT}
        scancel 1""",
    )
    assert "right on 6 nodes" in output
    assert "JobState=CANCELLED" in output
