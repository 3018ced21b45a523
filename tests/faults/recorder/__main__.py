"""Records a history of any running cluster, until --seconds have passed or SIGTERM arrives.

It then waits for its jobs, and fetches every result once more. Stop injecting faults before that.
"""

import argparse
import itertools
import json
import math
import os
import queue
import signal
import threading
import time
import traceback
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

from ..api import Api
from ..events import EventLog
from .clients import (
    LibraryCall,
    Shared,
    audit_old_jobs,
    poll_one_node,
    record_unfinished_calls,
    submit_jobs,
    use_the_library,
)
from .eigenvalues import eigenvalues
from .restoring import restore_elsewhere
from .users import issue_tokens, pry
from .workloads import KINDS, prepared

DRAIN_SECONDS = 300
AUDITORS = 3
# By client: the kinds of job that it takes in turn, and its rest between two of them.
SUBMITTERS = {
    "long": (["long", "longest", "long-odd", "long", "long-large", "long-real"], 0),
    "mixed": (["65536-slices", "open", "fat", "sliced", "needs-most-nodes", "sliced-gangs"], 0.5),
    "small": (["tiny", "tiny", "tiny", "open"], 0.7),
}
VARIED_SUBMITTERS = {
    "shapes": (
        ["irregular", "small-bonds-norm", "large-result", "irregular-real", "large-bonds-norm"],
        0.5,
    ),
    "environments": (["long-environments", "environments-of-norm", "sliced-environments"], 1),
    "doubts": (["doubtful", "doubtful", "lossy"], 1),
    "splits": (["split", "falling-back"], 1),
    "diagonals-and-disks": (["joined", "environments-on-disk-norm"], 2),
    "symmetries": ([kind for kind in KINDS if kind.startswith("symmetric-")], 0.5),
    "samples": (["tiny-samples", "short-samples", "long-samples", "cold-lossy-samples"], 0.5),
    "proofs": (["proved-norm", "proved-circuit"], 1),
    "wide-and-parts": (["wide", "rows-in-parts"], 2),
    "instant": ([kind for kind in KINDS if kind.startswith("instant-")], 1),
}
# Those that `--clients` can name. A varied trial has no time for the last two.
NAMED_SUBMITTERS = VARIED_SUBMITTERS | {
    "second-plans": (["falling-back"], 1),
    "physical": ([kind for kind in KINDS if kind.startswith("physical-")], 2),
}
NAMED_CALLS = {"eigenvalues": eigenvalues}  # Those of the library that `--clients` can name.
LONG_RUNS_SUBMITTERS = {"runs": (["long-runs"], 0)}
USERS_KINDS = ["fat-long", "small-slices"]
USERS_REST_SECONDS = 2


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m tests.faults.recorder", description=__doc__)
    parser.add_argument("history", type=Path, help="the file to write")
    parser.add_argument("--address", required=True, help="HOST:PORT of any node")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--ca-file", default=os.environ.get("HARROW_CA_FILE", ""))
    parser.add_argument("--seconds", type=float, default=math.inf)
    parser.add_argument("--seed", type=int, default=0, help="also keeps two runs' keys apart")
    parser.add_argument("--load", type=int, default=1, help="multiplies the clients that submit")
    # Each of these three tries more promises; that gain was not measured. They are off so that a
    # fixed trial keeps its workload. Turn them on for a soak, or to test owners, checkpoints or the
    # rarer kinds of job (journal/measurements/soaks.md).
    parser.add_argument("--with-user", action="store_true", help="adds a second owner's clients")
    parser.add_argument("--long-runs", action="store_true", help="adds a client with such jobs")
    parser.add_argument("--varied", action="store_true", help="adds clients with more kinds of job")
    parser.add_argument(
        "--clients",
        nargs="*",
        choices=[*NAMED_SUBMITTERS, *NAMED_CALLS],
        help="adds only these of those clients",
    )
    parser.add_argument("--folders", type=json.loads, default={}, help='{"NODE": "DATA", ...}')
    parser.add_argument("--backup", type=Path, help="a folder to restore at the end, if it exists")
    return parser.parse_args()


def start(work: Callable, *arguments: object) -> threading.Thread:
    def run() -> None:
        try:
            work(*arguments)
        except Exception:
            # A history with a silent client must not pass for a whole one.
            traceback.print_exc()
            os._exit(1)

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def be_a_user(admins: Shared, apis: dict[str, Api]) -> None:
    """Returns when its jobs have ended and been audited. The administrator's pollers watch them."""
    shared = replace(admins, api=apis["valid"], ended=queue.Queue())
    for node in shared.api.addresses:
        start(pry, shared, apis, node)
    auditor = start(audit_old_jobs, shared, "users-auditor")
    submit_jobs(shared, "user", USERS_KINDS, USERS_REST_SECONDS)
    shared.ended.put(None)
    auditor.join()


def varied_calls() -> list[LibraryCall]:
    from . import fermions, observables  # Only these need quimb.

    fermions.parts()
    return [fermions.weighted_fermions, observables.expectations, observables.amplitudes]


def record(
    shared: Shared,
    clients: dict,
    calls: list[LibraryCall],
    users: dict[str, Api],
    load: int,
    seconds: float,
) -> None:
    for node in shared.api.addresses:
        start(poll_one_node, shared, node)
    auditors = [start(audit_old_jobs, shared, f"auditor{n}") for n in range(AUDITORS * load)]
    submitters = [start(use_the_library, shared)] + [
        start(submit_jobs, shared, f"{name}{number}", kinds, rest_seconds)
        for name, (kinds, rest_seconds) in clients.items()
        for number in range(load)
    ]
    if calls:
        submitters.append(start(use_the_library, shared, calls))
    if users:
        submitters.append(start(be_a_user, shared, users))
    # In short naps: a signal that lands on another thread does not wake this one.
    stop_at = time.monotonic() + seconds
    while time.monotonic() < stop_at and not shared.stopping.is_set():
        time.sleep(0.1)
    shared.stopping.set()

    deadline = time.monotonic() + DRAIN_SECONDS
    for thread in submitters:
        thread.join(deadline - time.monotonic())
    for _ in auditors:
        shared.ended.put(None)
    for thread in auditors:
        thread.join(deadline - time.monotonic())
    shared.over.set()
    record_unfinished_calls(shared)


def main() -> None:
    arguments = parse_arguments()
    api = Api.discover(
        arguments.address, arguments.token_file.read_text().strip(), arguments.ca_file
    )
    clients = SUBMITTERS | (VARIED_SUBMITTERS if arguments.varied else {})
    named = arguments.clients or ()
    clients |= {name: NAMED_SUBMITTERS[name] for name in named if name in NAMED_SUBMITTERS}
    clients |= LONG_RUNS_SUBMITTERS if arguments.long_runs else {}
    for kind in itertools.chain(USERS_KINDS, *(kinds for kinds, _ in clients.values())):
        prepared(kind)
    calls = varied_calls() if arguments.varied else []
    calls += [call for name, call in NAMED_CALLS.items() if arguments.varied or name in named]
    users = issue_tokens(api) if arguments.with_user else {}
    history = EventLog(arguments.history, nodes=list(api.addresses), seed=arguments.seed)
    folders = {node: Path(folder) for node, folder in arguments.folders.items()}
    shared = Shared(api, history, arguments.seed, folders)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: shared.stopping.set())
    record(shared, clients, calls, users, arguments.load, arguments.seconds)
    if arguments.backup and arguments.backup.exists():
        restore_elsewhere(shared, arguments.backup)
    history.write("end")


if __name__ == "__main__":
    main()
