"""Runs the `harrow` program (docs/command-line.md)."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import IO, Any

from .errors import HarrowError, Refused, Unavailable
from .planning_notice import standard_error

ERROR_BY_EXIT_CODE = {2: Refused, 3: Unavailable}
_EXIT_INEXACT = 4  # The JSON says so too.


def find_program() -> str:
    """$HARROW_PROGRAM; or the one in the wheel or the checkout with this file; or on the PATH."""
    package = Path(__file__).resolve().parent
    places = [package / "engine" / "harrow", package.parents[1] / "build" / "harrow", "harrow"]
    program = os.environ.get("HARROW_PROGRAM") or next(filter(None, map(shutil.which, places)), "")
    if not program:
        raise HarrowError(
            "the `harrow` program is missing: install the wheel that `make wheel` builds, run "
            "`make build`, or set HARROW_PROGRAM"
        )
    return str(program)


def flags(**options: Any) -> list[str]:
    """`min_slices=4, verify=True, seed=None` gives `--min-slices 4 --verify`."""
    arguments = []
    for name, value in options.items():
        flag = "--" + name.replace("_", "-")
        if value is True:
            arguments.append(flag)
        elif value is not None and value is not False:
            arguments += [flag, str(value)]
    return arguments


def run(*arguments: str | Path | IO[bytes]) -> str:
    """Returns what the command printed, or raises its complaint.

    An open file, which need not have a name, is handed to the command as /dev/fd/N.
    """
    files = [one for one in arguments if not isinstance(one, str | Path)]
    for file in files:
        file.flush()
    words = [f"/dev/fd/{one.fileno()}" if one in files else one for one in arguments]
    with standard_error() as (pipe, complaint):
        done = subprocess.run(
            [find_program(), *words],
            pass_fds=[file.fileno() for file in files],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=pipe,
            encoding="utf-8",
            errors="replace",
        )
    if done.returncode in (0, _EXIT_INEXACT):
        return done.stdout
    _, found, sentence = "".join(complaint).rpartition("harrow: ")
    if not found:
        sentence = f"`harrow {arguments[0]}` ended with code {done.returncode}: {sentence}"
    raise ERROR_BY_EXIT_CODE.get(done.returncode, HarrowError)(sentence.strip())


def report(*arguments: str | Path | IO[bytes]) -> Any:
    """Runs a command that reports, and returns its JSON."""
    return json.loads(run(*arguments, "--json"))
