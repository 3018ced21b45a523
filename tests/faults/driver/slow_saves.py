"""Disks are lost while a save is under way, whose shards nobody repairs."""

from contextlib import ExitStack

from ..folders import checkpoints_are_whole
from . import aims, faults
from .driver import Driver
from .faults import Blow, Heal
from .view import wait_for

SLOW_BYTES_PER_SECOND = [300_000, 1_000_000, 3_000_000]
# One more than a checkpoint survives.
WIPES = 3
REBUILD_SECONDS = 20


def slow_link(blow: Blow) -> Heal:
    """What it sends waits in a queue, and nothing is dropped."""
    rate = blow.rng.choice(SLOW_BYTES_PER_SECOND)
    blow.note(bytes_per_second=rate)
    stack = ExitStack()
    stack.enter_context(blow.cluster.network.slowed(rate, [blow.victim]))
    return stack.close


def wipes_during_a_save(driver: Driver) -> None:
    """One member saves slowly. Three other nodes are wiped, each after the last is made up for."""
    nodes, aim = driver.choose(aims.patient(aims.exchange))
    jobs = [job["id"] for job in driver.view.jobs_on(nodes[0])]
    driver.strike(slow_link, nodes[:1], aim)
    driver.view.only_slow = nodes[:1]

    def protected() -> list[str]:
        return [job for job in jobs if checkpoints_are_whole(driver.cluster.folders, job)]

    for node in nodes[-WIPES:]:
        driver.heal(driver.strike(faults.wipe, [node], aim))
        driver.wait_for_repair()
        for job in wait_for(protected, REBUILD_SECONDS):
            driver.note("protected", job=job)
    driver.view.only_slow = []
    driver.heal_all()
    driver.strike(faults.kill, nodes[:1], driver.choose(aims.checkpoint)[1])
    driver.hold_until_jobs_go_on()
