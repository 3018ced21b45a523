"""The night's faults: one or two nodes at a time, held until the jobs that they met go on."""

import threading
import time

from ..api import has_ended
from ..driver import aims
from ..driver.aims import Aim, Scene
from ..driver.driver import LONGEST_HOLD_SECONDS, Driver
from ..driver.faults import Fault, kill, pause, roll_back, wipe
from ..driver.view import wait_for
from ..recorder.__main__ import start
from ..recorder.clients import Shared
from .clients import pester

# Longer than a lease, so that a paused node wakes deposed.
SHORTEST_PAUSE_SECONDS = 12


def night_coordinator(scene: Scene) -> list[str]:
    def suits(job: dict) -> bool:
        return "-night-" in job["name"] and job["steps_done"] < job["steps_total"] / 2

    job = scene.running(lambda job: job["coordinator"] and job["gangs"] and suits(job))
    return [job["coordinator"]] if job else []


def split_job(scene: Scene) -> list[str]:
    """The coordinator and the members of a compact circuit."""
    job = scene.running(
        lambda job: "-compact-" in job["name"] and job["coordinator"] and job["gangs"]
    )
    return [*job["gangs"][0]["nodes"], job["coordinator"]] if job else []


# Each aim with a fault for its first node, and perhaps one for its second.
Episode = list[tuple[Aim, list[Fault]]]
EPISODES: list[Episode] = [
    [(aims.holder, [wipe, wipe])],
    [(aims.leader, [roll_back]), (split_job, [kill])],
    [(aims.voter, [pause]), (night_coordinator, [pause])],
    [(aims.exchange, [wipe, roll_back])],
    [(aims.allocator, [kill]), (night_coordinator, [wipe])],
    [(aims.exchange, [pause]), (split_job, [pause])],
    [(aims.voter, [wipe, roll_back])],
    [(aims.exchange, [kill])],
    [(aims.leader, [pause]), (aims.exchange, [kill])],
    [(split_job, [wipe]), (night_coordinator, [roll_back])],
    [(aims.checkpoint, [kill, wipe])],
]


def play(driver: Driver, episode: Episode, shared: Shared) -> None:
    before = wait_for(driver.view.jobs, LONGEST_HOLD_SECONDS) or []
    repaired = threading.Event()
    try:
        for aim, faults in episode:
            nodes, name = driver.choose(aim)
            before = driver.view.jobs() or before
            for fault, node in zip(faults, nodes, strict=False):
                driver.strike(fault, [node], name)
                start(pester, shared, node, repaired)
        if any(pause in faults for _, faults in episode):
            time.sleep(SHORTEST_PAUSE_SECONDS)
        _hold_until_struck_jobs_go_on(driver, before)
        driver.heal_all()
        driver.wait_for_repair()
    finally:
        repaired.set()


def _hold_until_struck_jobs_go_on(driver: Driver, before: list[dict]) -> None:
    """Not all jobs, as the driver's own hold has it: in a night, many rightly wait their turn."""
    struck = {job["id"] for job in before if driver.view.struck & _nodes_of(job)}

    def goes_on(job: dict) -> bool:
        stepped = any(gang["current_step"] > (gang["resumed_at"] or 0) for gang in job["gangs"])
        return has_ended(job) or (stepped and not driver.view.struck & _nodes_of(job))

    def all_go_on() -> bool:
        jobs = driver.view.jobs()
        return jobs is not None and all(goes_on(job) for job in jobs if job["id"] in struck)

    wait_for(all_go_on, LONGEST_HOLD_SECONDS, interval=0.5)


def _nodes_of(job: dict) -> set[str]:
    return {job["coordinator"], *(node for gang in job["gangs"] for node in gang["nodes"])}
