"""Gives shuffled networks to Harrow's planner and to the public ones, on the same cores.

Prints a table, and then the figures as one line of JSON. The exit code is 1 if Harrow misses a
target. The peers need `.venv/bin/pip install -e '.[peers]'`, and are left out without it.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass
from importlib.util import find_spec
from pathlib import Path
from queue import SimpleQueue
from subprocess import PIPE, Popen, TimeoutExpired

from ..driver import say
from .networks import Count, Structure, count, read_structure
from .planners import PLANNERS, Request
from .rows import ROWS

# A peer cannot be stopped inside a trial. This long after its budget it has given no answer.
OVERRUN_SECONDS = 90


@dataclass
class Trial:
    row: str
    planner: str
    structure: Structure
    cores: int
    count: Count | None = None
    seconds: float = 0

    def run(self, cores: list[int], seed: int) -> None:
        row = ROWS[self.row]
        budget = row.seconds if self.planner == "harrow" else row.peer_seconds or row.seconds
        request = Request(self.planner, self.structure, budget, row.sliced_to, cores, seed)
        if answer := ask(request):
            self.count = count(self.structure, answer["path"], answer["sliced"])
            self.seconds = answer["seconds"]
        say(f"{self.row}, {self.planner}: {self.cell()}")

    def cell(self) -> str:
        if not self.count:
            return "no answer"
        return f"{self.count.cost:.2f} / {self.count.width:.3g} in {self.seconds:.1f} s"

    def missed(self) -> bool:
        return self.planner == "harrow" and not (self.count and ROWS[self.row].met_by(self.count))

    def figures(self) -> dict:
        setting = {"row": self.row, "planner": self.planner, "cores": self.cores}
        return setting | ({"seconds": self.seconds} | asdict(self.count) if self.count else {})


def ask(request: Request) -> dict | None:
    command = [sys.executable, "-m", "bench.planner.planners"]
    # The answer goes to a file, since a peer's workers would keep a pipe open.
    with tempfile.TemporaryFile() as answer:
        process = Popen(command, stdin=PIPE, stdout=answer, text=True, start_new_session=True)
        try:
            process.communicate(json.dumps(asdict(request)), request.seconds + OVERRUN_SECONDS)
        except TimeoutExpired:
            pass
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        answer.seek(0)
        lines = [line for line in answer if line.startswith(b'{"path"')]
    return json.loads(lines[0]) if lines else None


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run planner", description=__doc__)
    parser.add_argument("--networks", type=Path, help="the folder with the public networks")
    parser.add_argument("--rows", nargs="+", choices=ROWS, default=list(ROWS))
    parser.add_argument("--planners", nargs="+", choices=PLANNERS, default=list(PLANNERS))
    parser.add_argument("--cores", type=int, help="use at most so many; by default all")
    parser.add_argument("--seed", type=int, default=0)
    return parser.parse_args()


def available(what: str, packages: list[str]) -> bool:
    missing = [package for package in packages if not find_spec(package)]
    if missing:
        say(f"leaving out {what}, which needs {' and '.join(missing)}")
    return not missing


def list_trials(arguments: argparse.Namespace, cores: int) -> list[Trial]:
    planners = [name for name in arguments.planners if available(name, PLANNERS[name][1])]
    trials = []
    for name in arguments.rows:
        row = ROWS[name]
        if "." in row.network and not arguments.networks:
            say(f"leaving out {name}, which needs {row.network} in --networks")
        elif available(name, ["quimb"] if row.network.endswith(".qsim") else []):
            structure = read_structure(row.network, arguments.networks, arguments.seed)
            structure = structure.shuffled(arguments.seed)
            trials += [Trial(name, one, structure, min(row.cores, cores)) for one in planners]
    return trials


def run_trials(trials: list[Trial], cores: list[int], seed: int) -> None:
    """Those of one core run side by side, each on its own. The others take turns."""
    free = SimpleQueue()
    for core in cores:
        free.put(core)

    def run_on_a_free_core(trial: Trial) -> None:
        core = free.get()
        trial.run([core], seed)
        free.put(core)

    with ThreadPoolExecutor(len(cores)) as pool:
        list(pool.map(run_on_a_free_core, [trial for trial in trials if trial.cores == 1]))
    for trial in trials:
        if trial.cores > 1:
            trial.run(cores[: trial.cores], seed)


def print_table(trials: list[Trial]) -> None:
    planners = list(dict.fromkeys(trial.planner for trial in trials))
    print("| network | cores | target |", " | ".join(planners), "|")
    print("|---" * (3 + len(planners)) + "|")
    for name in dict.fromkeys(trial.row for trial in trials):
        own = [trial for trial in trials if trial.row == name]
        cells = [trial.cell() + (", MISSED" if trial.missed() else "") for trial in own]
        print(f"| {name} | {own[0].cores} | {ROWS[name].cost:.2f} |", " | ".join(cells), "|")


def main() -> int:
    arguments = parse_arguments()
    cores = sorted(os.sched_getaffinity(0))[: arguments.cores]
    trials = list_trials(arguments, len(cores))
    run_trials(trials, cores, arguments.seed)
    print_table(trials)
    print(json.dumps({"seed": arguments.seed, "trials": [trial.figures() for trial in trials]}))
    return 1 if any(trial.missed() for trial in trials) else 0


if __name__ == "__main__":
    sys.exit(main())
