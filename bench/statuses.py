"""Judges what `bench/run --statuses FILE` recorded: progress that went back, jobs that stood still.

It also lists the sizes of each job's gangs. The exit code is 1 if it found a fault.
"""

import argparse
import contextlib
import json
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import asdict
from itertools import pairwise
from pathlib import Path
from typing import Any

import harrow

STILL_SECONDS = 60  # The brief's promise after a single failure.
PATIENCE_SECONDS = 5

Status = dict[str, Any]
History = list[tuple[float, Status]]  # With the seconds since the record began.


def _ask(client: harrow.Client) -> dict[str, Any]:
    line: dict[str, Any] = {"asked": time.time()}
    try:
        line["jobs"] = [asdict(job) for job in client.jobs()]
        line["away"] = [node.id for node in client.nodes() if not node.alive]
    except harrow.HarrowError as error:
        line["error"] = str(error)[:300]
    for job in line.get("jobs", []):
        for gang in job["gangs"] + job["duplicates"]:
            del gang["waits"], gang["shares"]
    return line | {"answered": time.time()}


@contextlib.contextmanager
def recorded(path: Path | None, addresses: list[str], token: str | None) -> Iterator[None]:
    """Writes a line of JSON each second: what some node said of every job, or why none did."""
    if path is None:
        yield
        return
    over = threading.Event()

    def record() -> None:
        client = harrow.connect(addresses, token, patience=PATIENCE_SECONDS)
        with client, path.open("w") as file:
            print(json.dumps(_ask(client)), file=file, flush=True)
            while not over.is_set():
                over.wait(1)
                print(json.dumps(_ask(client)), file=file, flush=True)

    recorder = threading.Thread(target=record, daemon=True)
    recorder.start()
    try:
        yield
    finally:
        over.set()
        recorder.join()


def histories_of(lines: list[dict[str, Any]]) -> list[History]:
    """Of the jobs that were submitted while the record was kept."""
    start, histories = lines[0]["asked"], defaultdict(list)
    for line in lines:
        for job in line.get("jobs", []):
            if job["submitted_at"] >= start - 1:
                histories[job["id"]].append((line["answered"] - start, job))
    return list(histories.values())


def reversals(history: History) -> Iterator[str]:
    for (_, before), (at, job) in pairwise(history):
        for count in ("slices_done", "steps_done", "fraction_done"):
            if job[count] < before[count]:
                change = f"from {before[count]} to {job[count]}"
                yield f"{at:6.0f} s {job['name']}: {count} WENT BACK {change}"


def standstills(history: History) -> Iterator[str]:
    """Only after the job's first step: until then it may wait its turn."""
    moved: float | None = None
    positions = {gang["epoch"]: gang["current_step"] for gang in history[0][1]["gangs"]}
    reasons: dict[tuple[str, str], str] = {}
    for (_, before), (at, job) in pairwise(history):
        if before["state"] == "done":
            return
        now = {gang["epoch"]: gang["current_step"] for gang in job["gangs"]}
        stepped = job["steps_done"] > before["steps_done"] or any(
            step > positions.get(epoch, step) for epoch, step in now.items()
        )
        positions |= now
        if not (stepped or job["state"] == "done" or job is history[-1][1]):
            reasons.setdefault(
                (job["state"], job["reason"][:25]), f"{job['state']}: {job['reason']}"
            )
            continue
        if moved is not None and at - moved > STILL_SECONDS:
            why = list(reasons.values())[:4]
            yield f"{moved:6.0f} s {job['name']}: STOOD STILL for {at - moved:.0f} s: {why}"
        moved, reasons = at, {}


def summary(history: History) -> str:
    last = history[-1][1]
    sizes = {gang["epoch"]: len(gang["nodes"]) for _, job in history for gang in job["gangs"]}
    return (
        f"         {last['name']}: {last['state']} {last['fraction_done']:.2f}, "
        f"needs {last['plan']['min_nodes']}, {len(sizes)} gangs {list(sizes.values())[:24]}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    with parser.parse_args().file.open() as file:
        lines = [json.loads(line) for line in file if line.endswith("\n")]
    faults = 0
    for history in histories_of(lines):
        found = [*reversals(history), *standstills(history)]
        faults += len(found)
        print(*found, summary(history), sep="\n")
    errors = sum("error" in line for line in lines)
    print(f"{len(lines)} replies, {errors} errors, {faults} faults")
    return int(faults > 0)


if __name__ == "__main__":
    sys.exit(main())
