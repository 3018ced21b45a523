"""Runs deploy/slurm/harrow.sbatch beside stand-ins for Slurm's commands. Each "host" is a loopback
address with one task, which is a process group."""

import contextlib
import os
import random
import signal
import subprocess
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import harrow
from harrow.command import find_program

from ..support import PATIENCE_SECONDS, eventually

SCRIPT = Path(__file__).parents[2] / "deploy/slurm/harrow.sbatch"
COMMANDS = {
    "ip": 'echo "lo UP $MOCK_SUBNET.${SLURMD_NODENAME#h}/8"',
    "srun": """set -m
        compgen -e > "$MOCK/names-for-srun"
        for host in $MOCK_HOSTS; do
          HARROW_SCRATCH=$MOCK/disks/$host SLURMD_NODENAME=h$host SLURM_LOCALID=0 "${@: -3}" &
          [[ ${!#} != run_node ]] || echo $! >> "$MOCK/tasks"
        done
        set +m
        wait""",
    "squeue": """[[ $* != *ArrayTaskID* ]] || exec cat "$MOCK/record"
        echo "squeue $*" >> "$MOCK/calls"; cat "$MOCK/limit" """,
    "scontrol": """[[ $2 != show ]] || exec echo "JobId=7 MinMemoryNode=80M"
        echo "scontrol $*" >> "$MOCK/calls" """,
    "scancel": 'echo "scancel $*" >> "$MOCK/calls"',
}


def signal_groups(groups: Iterable[int], number: signal.Signals) -> None:
    for group in groups:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(group, number)


class BatchJob:
    """Job 7, through one allocation after another."""

    def __init__(self, top: Path) -> None:
        self.top = top
        self.folder = top / "harrow-7"
        self.allocations = 0
        self.inherited: dict[str, str] = {}  # Variables of which Slurm's record knows nothing.
        (top / "bin").mkdir()
        for name, text in COMMANDS.items():
            self.add_command(name, text)
        draw = random.SystemRandom().randrange
        self.environment = os.environ | {
            "PATH": f"{top / 'bin'}:{os.environ['PATH']}",
            "MOCK": str(top),
            "MOCK_SUBNET": f"127.{draw(1, 255)}.{draw(255)}",
            "SLURM_JOB_ID": "7",
            "SLURM_CPUS_ON_NODE": "1",
            "SLURM_MEM_PER_NODE": "80",
            "HARROW_PROGRAM": str(find_program()),
            "HARROW_INTERFACE": "lo",
            "HARROW_PORT": str(draw(10000, 28000)),
        }

    def add_command(self, name: str, text: str) -> None:
        (self.top / "bin" / name).write_text(f"#!/bin/bash\n{text}\n")
        (self.top / "bin" / name).chmod(0o755)

    def allocate(self, *command: str, hosts: Iterable[int] = range(1, 7)) -> None:
        for name in "tasks", "calls":
            (self.top / name).write_text("")
        self.set_time_left(36000)
        own = {
            "MOCK_HOSTS": " ".join(map(str, hosts)),
            "SLURM_RESTART_COUNT": str(self.allocations),
        }
        (self.top / "record").write_text(self._record())
        self.submitted = self.environment | own | self.inherited
        with (self.top / "output").open("w") as output:
            self.script = subprocess.Popen(
                ["bash", SCRIPT, *command],
                cwd=self.top,
                env=self.submitted,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        self.allocations += 1

    def _record(self) -> str:
        own = self.environment
        job, memory = own["SLURM_JOB_ID"], own["SLURM_MEM_PER_NODE"]
        array, task = own.get("SLURM_ARRAY_JOB_ID", job), own.get("SLURM_ARRAY_TASK_ID", "N/A")
        return f"{job} {array} {task} {self.allocations} 6 1 {memory}M\n"

    def gets_ready(self, *command: str, **options: Any) -> bool:
        self.allocate(*command, **options)
        eventually(lambda: "is ready" in self.output() or self.script.poll() is not None)
        return "is ready" in self.output()

    def serve(self, *command: str, **options: Any) -> harrow.Client:
        assert self.gets_ready(*command, **options)
        return self.client()

    def refusal(self, *command: str, **options: Any) -> str:
        """What an allocation says that must not serve."""
        assert not self.gets_ready(*command, **options) and self.exit_code() == 1
        return self.output()

    def client(self, token: str = "", **options: Any) -> harrow.Client:
        addresses = [line.split()[2] for line in (self.folder / "tasks").read_text().splitlines()]
        keys = self.folder / "certificates"
        token = token or (keys / "admin.token").read_text().strip()
        return harrow.connect(addresses, token, ca_file=str(keys / "ca.pem"), **options)

    def set_time_left(self, seconds: int) -> None:
        (self.top / "limit").write_text(f"{int(time.time()) + seconds}\n")

    def warn(self) -> None:
        self.script.send_signal(signal.SIGUSR1)

    def tasks(self) -> list[int]:
        return [int(group) for group in (self.top / "tasks").read_text().split()]

    def signal_all(self, number: signal.Signals) -> None:
        signal_groups([self.script.pid, *self.tasks()], number)

    def kill(self) -> None:
        self.signal_all(signal.SIGKILL)
        self.script.wait()
        print(self.output())

    def exit_code(self) -> int:
        """Waits for the script, and then ends what it has left, as Slurm does."""
        code = self.script.wait(PATIENCE_SECONDS)
        self.kill()
        return code

    def output(self) -> str:
        return (self.top / "output").read_text()

    def calls(self, command: str) -> list[str]:
        lines = (self.top / "calls").read_text().splitlines()
        return [line.removeprefix(f"{command} ") for line in lines if line.startswith(command)]

    def node_folders(self) -> list[Path]:
        return sorted(self.top.glob("disks/*/*"))
