"""The examples, and the Python in the documents, run as a reader would run them."""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from .support import CORES, PATIENCE_SECONDS, environment_for

ROOT = Path(__file__).parents[1]
EXAMPLES = [f"examples/{file.name}" for file in sorted(ROOT.glob("examples/*.[ps][yh]"))]
PROGRAMS = [
    *EXAMPLES,
    "README.md",
    "docs/user-guide.md",
    "docs/recipes.md",
    "docs/symmetry.md",
    "docs/sweeps.md",
    "docs/eigenvalues.md",
    "docs/accuracy.md",
    "docs/circuits.md",
    "docs/wide-arithmetic.md",
    "docs/environments.md",
    "docs/real-norms.md",
]


def command_for(file: Path) -> list:
    if file.suffix == ".md":
        blocks = re.findall(r"^```python\n(.*?)^```", file.read_text(), re.DOTALL | re.MULTILINE)
        assert blocks
        return [sys.executable, "-c", "\n".join(blocks)]
    return [sys.executable, file] if file.suffix == ".py" else [file]


@pytest.fixture(scope="module")
def folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("examples")
    (folder / "examples").symlink_to(ROOT / "examples")
    return folder


@pytest.fixture(scope="module")
def runs(cluster, folder):
    """Side by side, since most of their time goes into importing quimb."""

    def run(program):
        return subprocess.run(
            command_for(ROOT / program),
            cwd=folder,
            env=environment_for(cluster),
            capture_output=True,
            text=True,
            timeout=PATIENCE_SECONDS,
        )

    with ThreadPoolExecutor(CORES) as pool:
        return dict(zip(PROGRAMS, pool.map(run, PROGRAMS), strict=True))


def test_each_gets_its_answer_and_prints_no_bar_into_a_log(runs, folder):
    assert not {program: done.stderr for program, done in runs.items() if done.returncode}
    for done in runs.values():
        assert done.stdout
        assert "[#" not in done.stderr and "[-" not in done.stderr
    for picture in ("ising.png", "observables.png"):
        assert (folder / picture).read_bytes().startswith(b"\x89PNG")
