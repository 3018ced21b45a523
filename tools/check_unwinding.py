"""check_unwinding.py [PATH_PREFIX...]: finds initializers for which g++ destroys a member twice.

In `Outer{.inner = {.list = list}, .later = may_throw()}`, if `inner` also has a constant member,
an exception destroys both `inner` and `inner.list`. Make `inner` in a variable, and move it in. If
it is left out of the braces, declare it as `Inner inner = Inner();`.

This reads the cleanups that g++ really generates, which takes half an hour of processor time for
all sources (journal/bugs/N993-a-planner-was-taken-for-crashed.md).
"""

import json
import os
import re
import shlex
import subprocess
import sys
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
NOT_PRODUCT = re.compile(r"\.(test|perf|fuzz)\.cc$|/(testing|simulation)/")
PLACE = re.compile(r"\[([^][ ]+:\d+):\d+(?: discrim \d+)?\] ?")
ADDRESS = re.compile(r"(\S+) = &(.+);")
DESTRUCTION = re.compile(r"::~\w+ \(&?(\S+)\);")


def destroyed_twice(dumps: Iterable[str]) -> Iterator[str]:
    """Each member that a handler destroys, though one inside its `try` has destroyed its owner.

    Each function comes twice: nested, and then flat, without the handlers that nothing can reach.
    """
    tries: dict[int, int] = {}  # By indentation: how many destructions came before the last `try`.
    destroyed: list[tuple[str, str]] = []  # Objects, each with the line that destroys it.
    suspects: dict[str, str] = {}  # By the line that destroys the owner.
    addresses: dict[str, str] = {}
    handler: int | None = None  # Its indentation.
    for indented in dumps:
        line = indented.lstrip(" ")
        depth = len(indented) - len(line)
        if handler is not None and depth <= handler:
            handler = None
        if line.endswith("try\n"):
            tries[depth] = len(destroyed)
        elif line == "catch\n":
            handler = depth
        elif handler is None:
            if line in suspects:
                yield suspects.pop(line)
        elif address := ADDRESS.match(statement := PLACE.sub("", line)):
            addresses[address[1]] = address[2]
        elif call := DESTRUCTION.search(statement):
            member = addresses.get(call[1], call[1])
            for owner, owners_line in destroyed[tries[handler] :]:
                if member.startswith((f"{owner}.", f"{owner}[")):
                    place = os.path.normpath(found[1]) if (found := PLACE.match(line)) else "?"
                    suspects[owners_line] = f"{place}: {member} is destroyed twice"
            destroyed.append((member, line))


def check(entry: dict[str, str]) -> list[str]:
    command = shlex.split(entry["command"])
    command[command.index("-o") + 1] = os.devnull
    command += ["-S", "-g0", "-w", "-flto"]  # The last leaves out most optimisation.
    command += ["-fdump-tree-gimple-lineno=stdout", "-fdump-tree-cfg-lineno=stdout"]
    with subprocess.Popen(
        command, cwd=entry["directory"], stdout=subprocess.PIPE, text=True, errors="replace"
    ) as compiler:
        assert compiler.stdout
        findings = list(destroyed_twice(compiler.stdout))
    if compiler.returncode != 0:
        findings = ["it does not compile"]
    return [f"{entry['file']}: {finding}".replace(f"{ROOT}/", "") for finding in findings]


def main() -> int:
    prefixes = tuple(str(ROOT / prefix) for prefix in sys.argv[1:] or ["src"])
    entries = {
        entry["file"]: entry
        for entry in json.loads((ROOT / "build/compile_commands.json").read_text())
        if entry["file"].startswith(prefixes) and not NOT_PRODUCT.search(entry["file"])
    }
    failed = False
    with ThreadPoolExecutor(int(os.environ.get("JOBS", os.cpu_count() or 1))) as pool:
        for findings in pool.map(check, entries.values()):
            for finding in findings:
                print(finding, flush=True)
                failed = True
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
