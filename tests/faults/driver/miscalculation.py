"""A member's processor errs. That is outside the failure model, but see docs/accuracy.md."""

import time

from ..host import processes
from ..host.arithmetic import flip_a_bit
from ..host.tracer import threads_of
from .aims import Aim, patient
from .driver import Driver
from .faults import Blow, Heal

FLIPS = 20
SECONDS_BETWEEN_FLIPS = 0.01


def miscalculating(driver: Driver, aim: Aim) -> None:
    """The job must end with the right answer, or say that it is inexact."""

    def miscalculate(blow: Blow) -> Heal:
        # A thread computes for one job, so one that is seen between two looks belongs to theirs.
        before = driver.view.jobs_on(blow.victim)
        threads = [id for id in threads_of(blow.node.pid) if processes.name_of(id) == "compute"]
        ids = [job["id"] for job in driver.view.jobs_on(blow.victim)]
        is_known = len(ids) == 1 and ids == [job["id"] for job in before]
        # The record has no job's id for a call of the library, and so could not excuse its alarm.
        if threads and is_known and "-library-" not in (before[0]["name"] or "-library-"):
            flips = 0
            for _ in range(FLIPS):
                flips += flip_a_bit(threads[0], blow.rng)
                time.sleep(SECONDS_BETWEEN_FLIPS)
            if flips:
                blow.note(miscalculated=ids[0], flips=flips)
        return lambda: None

    nodes, name = driver.choose(patient(aim))
    driver.heal(driver.strike(miscalculate, nodes[:1], name))
    driver.hold_until_jobs_go_on()
