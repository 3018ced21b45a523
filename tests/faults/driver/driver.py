"""Strikes, heals, and waits for repair, writing each to the fault log.

An episode begins only on a repaired cluster. That is what keeps the faults inside the model.
"""

import contextlib
import os
import random
import time
from collections.abc import Iterator
from pathlib import Path

from ..api import has_ended
from ..events import EventLog, Follower
from ..host.cluster import Cluster
from ..room import Room
from .aims import Aim, Scene, anyone
from .faults import Blow, Fault, Heal
from .view import View, wait_for

REPAIR_SECONDS = 120
STEADY_SECONDS = 1
# Longer than the promised 60 s, so that healing cannot hide a job that never resumed.
LONGEST_HOLD_SECONDS = 70
# Progress reported this soon after a strike may have been made before it.
SETTLE_SECONDS = 2
# By now a client that was submitting has had its reply, or given up on it.
SILENT_CLIENTS_SECONDS = 20


class Unrepaired(Exception):
    """No further fault would be inside the failure model."""


class Driver:
    def __init__(self, cluster: Cluster, log: EventLog, history: Path):
        self.cluster = cluster
        self.view = View(cluster)
        self.rng = random.Random()
        self.faults = 0
        self.backup = history.with_name("backup")  # The folder of the latest.
        self._room = Room(cluster.caps)
        self._log = log
        self._history = history
        self._open: dict[int, tuple[list[str], Heal]] = {}

    def begin(self, episode: str, seed: str) -> None:
        self.rng.seed(seed)
        self._log.write("episode", name=episode, seed=seed, load=os.getloadavg()[0])

    def choose(self, aim: Aim) -> tuple[list[str], str]:
        """Every node that is well, best first; and the aim, if its moment came."""
        scene = Scene(self.view, self.cluster.folders, self._history, self._own_rng())
        aimed = [node for node in aim(scene) if node in self.view.well]
        return list(dict.fromkeys(aimed + anyone(scene))), (aim if aimed else anyone).__name__

    def strike(self, fault: Fault, victims: list[str], aim: str, partner: str = "") -> int:
        """One fault of the log, however many victims it has. Returns its number."""
        self.faults += 1
        number = self.faults

        def note(**details: object) -> None:
            self._log.write("detail", fault=number, **details)

        self._log.write("strike", fault=number, kind=fault.__name__, nodes=victims, aim=aim)
        blows = [
            Blow(self.cluster, node, victims, partner, self._own_rng(), note) for node in victims
        ]
        heals = [fault(blow) for blow in blows]
        self._open[number] = victims, lambda: [heal() for heal in heals]
        self.view.struck.update(victims)
        return number

    def heal(self, number: int) -> None:
        self._open.pop(number)[1]()
        self._log.write("heal", fault=number)
        self.view.struck = {node for victims, _ in self._open.values() for node in victims}

    def heal_all(self) -> None:
        for number in self._own_rng().sample(list(self._open), len(self._open)):
            self.heal(number)

    def hold_until_jobs_go_on(self) -> None:
        """First the jobs that the strike met, and then those that have arrived since."""
        time.sleep(SETTLE_SECONDS)
        if self._wait_for_present_jobs():
            self._wait_for_present_jobs()

    def _wait_for_present_jobs(self) -> bool:
        """Whether each has advanced, ended, or been paused for want of nodes, in time."""
        deadline = time.monotonic() + LONGEST_HOLD_SECONDS
        jobs = wait_for(self.view.jobs, deadline - time.monotonic()) or []
        steps = {job["id"]: job["steps_done"] for job in jobs}

        def goes_on(job: dict) -> bool:
            short = self._room.enough_for(job) > self._room.on(self.view.well)
            excused = has_ended(job) or (short and job["state"] == "paused")
            return excused or job["steps_done"] > steps.get(job["id"], -1)

        def all_go_on() -> bool:
            jobs = self.view.jobs()
            return jobs is not None and all(map(goes_on, jobs))

        return wait_for(all_go_on, deadline - time.monotonic(), interval=0.4)

    def hold_until_a_job_is_accepted(self) -> None:
        """Unless every client is still waiting for an older one."""
        follower = Follower(self._history)
        known = {job["id"] for job in wait_for(self.view.jobs, SETTLE_SECONDS) or []}
        tried = False

        def is_accepted() -> bool:
            nonlocal tried
            replies = [event for event in follower.news() if event["event"] == "submit"]
            tried |= any(reply["status"] != 200 for reply in replies)
            return any(reply["status"] == 200 and reply["job"] not in known for reply in replies)

        if not wait_for(is_accepted, SILENT_CLIENTS_SECONDS) and tried:
            wait_for(is_accepted, LONGEST_HOLD_SECONDS)

    def hold_until_taken_further(self, ids: set[str], deposed: str) -> None:
        """Until one of these jobs has advanced under another coordinator, or all have ended."""
        inherited: dict[str, int] = {}

        def taken_further(job: dict) -> bool:
            if job["coordinator"] in (None, deposed):
                return False
            return job["steps_done"] > inherited.setdefault(job["id"], job["steps_done"])

        def is_time() -> bool:
            if (jobs := self.view.jobs()) is None:
                return False
            unfinished = [job for job in jobs if job["id"] in ids and not has_ended(job)]
            return not unfinished or any(map(taken_further, unfinished))

        wait_for(is_time, LONGEST_HOLD_SECONDS)

    @contextlib.contextmanager
    def once_safe_to_stop(self, draining: str) -> Iterator[None]:
        """While this is entered, no job may have anything to do with the node."""
        if not wait_for(lambda: self.view.is_safe_to_stop(draining), REPAIR_SECONDS, interval=0.3):
            self._log.write("undrained", node=draining, duties=self.view.duties(draining))
            raise Unrepaired
        since = time.monotonic()
        yield
        self._log.write("drained", node=draining, since=since)

    def note(self, event: str, **fields: object) -> None:
        self._log.write(event, **fields)

    def wait_for_repair(self) -> None:
        """Until the nodes that are well all serve, five vote, and every blob has three copies."""
        deadline = time.monotonic() + REPAIR_SECONDS
        steady_since = time.monotonic()
        lacking: set[str] | None = None  # Jobs accepted later have their copies from the start.
        while time.monotonic() < deadline:
            trouble = self.view.trouble_with_nodes()
            if trouble:
                steady_since = time.monotonic()
            elif (jobs := self.view.jobs()) is not None:
                jobs = [job for job in jobs if lacking is None or job["id"] in lacking]
                lacking = {job["id"] for job in jobs if self.view.lacks_copies(job)}
                if not lacking and time.monotonic() > steady_since + STEADY_SECONDS:
                    self._log.write("repaired")
                    return
            time.sleep(0.3)
        copies = {job: self.view.holders(job) for job in lacking or []}
        self._log.write("unrepaired", trouble=trouble or f"too few copies: {copies}")
        raise Unrepaired

    def _own_rng(self) -> random.Random:
        """How much it draws depends on the cluster, and must not shift the episode's draws."""
        return random.Random(self.rng.getrandbits(64))
