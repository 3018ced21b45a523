"""Runs clang-tidy on the C++ and mypy on the Python package, but for tools/older-files.txt.

With paths as arguments, it checks only the files in them.
"""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
OLDER = set((ROOT / "tools/older-files.txt").read_text().split())


def files(pattern: str) -> list[str]:
    names = (str(path.relative_to(ROOT)) for path in ROOT.glob(pattern))
    wanted = tuple(sys.argv[1:]) or ("",)
    return sorted(name for name in names if name not in OLDER and name.startswith(wanted))


def complaint(command: list[str]) -> str:
    done = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    return f"{command[-1]} fails:\n{done.stdout}{done.stderr}" if done.returncode else ""


def main() -> None:
    tidy = ["clang-tidy-19", "-p", "build", "--quiet"]
    # Checked by itself, a header looks like a program that uses nothing that it defines.
    alone = ["--extra-arg=-Wno-pragma-once-outside-header", "--extra-arg=-Wno-unused"]
    commands = [[*tidy, name] for name in files("src/**/*.cc")]
    commands += [[*tidy, *alone, name] for name in files("src/**/*.h")]
    if modules := files("python/harrow/**/*.py"):
        commands.insert(0, [sys.executable, "-m", "mypy", *modules])
    with ThreadPoolExecutor(int(os.environ.get("JOBS") or len(os.sched_getaffinity(0)))) as pool:
        if found := "".join(pool.map(complaint, commands)):
            sys.exit(found)


if __name__ == "__main__":
    main()
