"""Builds each mutant in a copy of the sources, and runs it and the real program through the same
episodes. Passes only if the checker reports what is expected of each mutant, and nothing of the
real program. `make mutants` runs this.
"""

import argparse
import os
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from ..checker import Record, Violation, check
from ..host.namespaces import why_unavailable
from ..soak import CORES, REPOSITORY, run_trial, start_trial
from .mutations import MUTATIONS, Mutation

SEED = 1
LOOK_SECONDS = 5


class Workshop:
    """One copy of the sources and one build folder, so that a mutant compiles only its changes."""

    def __init__(self, tree: Path, jobs: int):
        self._tree = tree
        self._jobs = jobs
        for folder in ("src", "cmake", "deploy"):
            shutil.copytree(REPOSITORY / folder, tree / folder)
        shutil.copy(REPOSITORY / "CMakeLists.txt", tree)
        self._run("cmake", "-S", ".", "-B", "build", "-G", "Ninja")

    def build(self, name: str) -> Path:
        self._run("ninja", "-C", "build", f"-j{self._jobs}", "harrow")
        return shutil.copy(self._tree / "build" / "harrow", self._tree / name)

    def build_mutant(self, name: str, mutation: Mutation) -> Path:
        mutated = mutation.sources(self._tree)
        originals = {path: path.read_text() for path in mutated}
        _write(mutated)
        program = self.build(name)
        _write(originals)
        return program

    def _run(self, *command: str) -> None:
        done = subprocess.run(command, cwd=self._tree, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{done.stdout[-4000:]}{done.stderr}")


def _write(texts: dict[Path, str]) -> None:
    for path, text in texts.items():
        path.write_text(text)


def is_caught(program: Path, mutation: Mutation, folder: Path, seed: int) -> bool:
    """Ends the trial as soon as it is: a lost job would be waited for for many minutes."""
    os.environ["HARROW_PROGRAM"] = str(program)
    expected = {each.__name__ for each in mutation.expected}
    found: list[Violation] = []
    with start_trial(folder, seed, 0, *mutation.options, "--episodes", *mutation.episodes) as trial:
        running = True
        while running and {each.check for each in found} != expected:
            time.sleep(LOOK_SECONDS)
            running = trial.poll() is None
            found = [each for each in _violations_so_far(folder) if each.check in expected]
        trial.kill()
    missed = expected - {each.check for each in found}
    _show(f"{folder.name}: " + (f"GOT PAST {sorted(missed)}" if missed else "caught"), found)
    return not missed


def _violations_so_far(folder: Path) -> list[Violation]:
    history = folder / "history.jsonl"
    if not (history.exists() and history.stat().st_size):
        return []
    return check(Record.read(history, folder / "faults.jsonl"))


def is_blameless(program: Path, mutation: Mutation, folder: Path, seed: int) -> bool:
    os.environ["HARROW_PROGRAM"] = str(program)
    record = run_trial(folder, seed, 0, *mutation.options, "--episodes", *mutation.episodes)
    found = check(record)
    totals = f"{len(record.faults)} faults, {len(record.accepted_jobs())} jobs"
    _show(f"{folder.name}: {totals}, {len(found)} violations", found)
    return not found


def _show(heading: str, violations: list[Violation]) -> None:
    print(heading)
    for name, count in Counter(each.check for each in violations).items():
        first = next(each for each in violations if each.check == name)
        print(f"  {count} x {name}: {first.sentence}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults.mutants", description=__doc__)
    parser.add_argument("--only", nargs="+", choices=MUTATIONS, default=list(MUTATIONS))
    parser.add_argument("--seed", type=int, default=SEED)
    parser.add_argument("--jobs", type=int, default=len(CORES), help="compilers at once")
    parser.add_argument("--out", type=Path, help="for the records; by default a temporary folder")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    if reason := why_unavailable():
        sys.exit(reason)
    sys.stdout.reconfigure(line_buffering=True)
    out = (arguments.out or Path(tempfile.mkdtemp(prefix="harrow-mutants-"))).absolute()
    print(f"the records are in {out}")
    failures = []
    with tempfile.TemporaryDirectory(prefix="harrow-sources-") as tree:
        workshop = Workshop(Path(tree), arguments.jobs)
        original = workshop.build("original")
        for name in arguments.only:
            mutation = MUTATIONS[name]
            mutant = workshop.build_mutant(name, mutation)
            if not is_caught(mutant, mutation, out / name, arguments.seed):
                failures.append(f"{name} was not caught")
            if not is_blameless(original, mutation, out / f"{name}.control", arguments.seed):
                failures.append(f"the real program broke a promise in the episodes of {name}")
    if failures:
        sys.exit("FAILED: " + "; ".join(failures))
    print(f"caught: {', '.join(arguments.only)}. The real program broke no promise.")


if __name__ == "__main__":
    main()
