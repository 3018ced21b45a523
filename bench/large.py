"""Contracts one large norm of known value on a running cluster, through the loss of a member.

Once a checkpoint is complete it names a member of the gang. Destroy that machine, or cut its power;
the benchmark only watches it fall silent. Each change of the job's status is a line of JSON, and
the last line has the figures. The exit code is 1 if the job failed or was wrong.
"""

import argparse
import contextlib
import json
import socket
import sys
import threading
import time
from dataclasses import asdict
from pathlib import Path

import harrow

from .driver import TOLERANCE, say
from .workloads.lattice import Lattice
from .workloads.standard import Recipe

POLL_SECONDS = 0.5
KNOCK_SECONDS = 0.2

# By their largest tensor. A few bonds of 3 among those of 2 reach the sizes between powers of four.
NORMS = {
    "100MB": Lattice("square", 10, 60, (3, *[2] * 9)),
    "350GB": Lattice("square", 15, 15, (3, *[2] * 6, 3, *[2] * 7)),
    "2.5TB": Lattice("square", 17, 17, (3, *[2] * 16)),
}


class Victim:
    """Knocks at a node's port, to learn when it was last alive."""

    def __init__(self, node: harrow.Node):
        self.id = node.id
        self.last_heard = time.monotonic()
        threading.Thread(target=self._knock, args=[node.address], daemon=True).start()

    def _knock(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        while True:
            with contextlib.suppress(OSError), socket.create_connection((host, int(port)), 1):
                self.last_heard = time.monotonic()
            time.sleep(KNOCK_SECONDS)


def moment_of(status: harrow.JobStatus) -> dict:
    moment = {"state": status.state, "reason": status.reason}
    for gang in status.gangs[:1]:
        moment |= {
            "epoch": gang.epoch,
            "members": len(gang.nodes),
            "step": gang.current_step,
            "checkpoint": gang.checkpoint_step,
            "resumed_at": gang.resumed_at,
        }
    left = status.seconds_left and round(status.seconds_left)
    return moment | {"done": round(status.fraction_done, 4), "seconds_left": left}


def watch(
    client: harrow.Client, job: harrow.Job, began: float, victim_after: float
) -> tuple[list[dict], Victim | None]:
    """Until the job ends. The victim is named at the first checkpoint once so much is done."""
    moments, victim, last = [], None, None
    while True:
        time.sleep(POLL_SECONDS)
        try:
            status = job.status()
        except harrow.Unavailable as error:
            say(f"no status: {error}")
            continue
        if (moment := moment_of(status)) != last:
            last = moment
            moments.append({"at": round(time.monotonic() - began, 1)} | moment)
            print(json.dumps(moments[-1]), flush=True)
        if status.ended:
            return moments, victim
        if not victim and moment.get("checkpoint") and status.fraction_done >= victim_after:
            member = status.gangs[0].nodes[-1]
            victim = Victim(next(node for node in client.nodes() if node.id == member))
            say(f"a checkpoint is complete: now destroy {victim.id}")


def cost_of_loss(moments: list[dict], lost_at: float) -> dict:
    """Empty if the gang of that moment was never replaced."""
    working = [moment for moment in moments if "epoch" in moment]
    struck = [moment for moment in working if moment["at"] <= lost_at][-1]
    old = [moment for moment in working if moment["epoch"] == struck["epoch"]]
    new = [moment for moment in working if moment["epoch"] > struck["epoch"]]
    resumed = next(
        (m for m in new if m["resumed_at"] is not None and m["step"] > m["resumed_at"]), None
    )
    if not resumed:
        return {}
    saved_at = next(m["at"] for m in working if m["step"] >= resumed["resumed_at"])
    caught_up_at = next((m["at"] for m in new if m["step"] > old[-1]["step"]), moments[-1]["at"])
    return {
        "lost_at_seconds": round(lost_at, 1),
        "lost_at_step": old[-1]["step"],
        "resumed_at_step": resumed["resumed_at"],
        "resume_seconds": round(resumed["at"] - lost_at, 1),
        "work_lost_seconds": round(lost_at - saved_at, 1),
        "caught_up_seconds": round(caught_up_at - lost_at, 1),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run large", description=__doc__)
    add = parser.add_argument
    add("norm", choices=NORMS, help="by its largest tensor")
    add("--seed", type=int, default=0)
    add("--save", type=Path, help="only write NORM.npz into this folder, for `harrow plan`")
    add("--plan", type=Path, help="follow the order in this output of `harrow plan --json`")
    add("--address", help="HOST[:PORT][,...]")
    add("--token-file", type=Path)
    add("--destroy-after", type=float, default=0, help="name no member before this share is done")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    problem = Recipe(arguments.norm, NORMS[arguments.norm]).make(arguments.seed)
    if arguments.save:
        problem.save(arguments.save, arguments.norm)
        return 0
    path = arguments.plan and json.loads(arguments.plan.read_text())["ssa_path"]
    token = arguments.token_file and arguments.token_file.read_text().strip()
    with harrow.connect(arguments.address and arguments.address.split(","), token) as client:
        began = time.monotonic()
        job = client.submit(
            problem.arrays,
            problem.inputs,
            problem.output,
            optimize=path,
            name=arguments.norm,
            verify=False,
            reuse_plan=False,
        )
        plan = asdict(job.status().plan)
        say(f"job {job.id}: {json.dumps(plan)}")
        moments, victim = watch(client, job, began, arguments.destroy_after)
        result = job.result()
        seconds = round(time.monotonic() - began, 1)

    error = problem.reference.error_of(result.mantissa, result.exp2)
    loss = cost_of_loss(moments, victim.last_heard - began) if victim else {}
    figures = {"norm": arguments.norm, "error": error, "seconds": seconds}
    print(json.dumps(figures | loss | dict(result.stats) | {"plan": plan}))
    return 0 if error <= TOLERANCE else 1


if __name__ == "__main__":
    sys.exit(main())
