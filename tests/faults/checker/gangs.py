"""The life of each gang of a job, pieced together from the sights that show it."""

import math
from dataclasses import dataclass, field

from ..api import has_ended
from .record import Fault, Job

# A gang that is seen further on after a longer time may have stood still for the rest of it.
LONGEST_STEP_SECONDS = 1


@dataclass
class Gang:
    epoch: int
    range: int
    nodes: list[str]
    start_step: int  # Where it says that it resumed, or else the least that it was seen at.
    first_asked: float  # When the request that first showed it was made,
    first_seen: float  # and when it returned.
    last_step: int = 0
    checkpoint_step: int = 0
    first_step_seen: float = math.inf  # When it was first seen to have completed a step.


def gangs_of(job: Job) -> list[Gang]:
    """In order of appearance. A gang that goes on to another range of slices counts again."""
    gangs: dict[tuple[int, int], Gang] = {}
    for sight in job.sights:
        for shown in sight.gangs:
            step = shown["current_step"]
            # With several ranges, it may speak of one that the gang has since finished.
            resumed_at = shown["resumed_at"] if sight.status["slices_total"] == 1 else None
            name = shown["epoch"], shown.get("range", 0)
            first = Gang(*name, shown["nodes"], step, sight.invoked, sight.returned)
            gang = gangs.setdefault(name, first)
            gang.start_step = min(gang.start_step, step if resumed_at is None else resumed_at)
            gang.last_step = max(gang.last_step, step)
            gang.checkpoint_step = max(gang.checkpoint_step, shown["checkpoint_step"] or 0)
            if step > gang.start_step:
                gang.first_step_seen = min(gang.first_step_seen, sight.returned)
    return list(gangs.values())


@dataclass
class Stretch:
    """What a gang did between one checkpoint and the next."""

    range: int
    checkpoint_step: int
    step: int
    seen: float  # When it first showed that step.
    work: list[tuple[float, float]] = field(default_factory=list)  # When it was advancing.


def unsaved_stretches(job: Job) -> list[Stretch]:
    stretches: dict[tuple[int, int, int], Stretch] = {}
    for sight in job.sights:
        for shown in sight.gangs:
            name = shown.get("range", 0), shown["checkpoint_step"]
            step, now = shown["current_step"], sight.returned
            stretch = stretches.setdefault((shown["epoch"], *name), Stretch(*name, step, now))
            if step > stretch.step:
                # Another gang may have saved more of the work that their slices share.
                if step > stretch.checkpoint_step:
                    stretch.work.append((max(stretch.seen, now - LONGEST_STEP_SECONDS), now))
                stretch.step, stretch.seen = step, now
    return list(stretches.values())


def successions(job: Job) -> list[tuple[Gang, Gang]]:
    """Each gang with the one that took over its range."""
    pairs, latest = [], {}
    for gang in gangs_of(job):
        if (last := latest.get(gang.range)) and gang.first_asked < last.first_seen:
            continue  # A slow reply: this gang may be the earlier of the two.
        if last:
            pairs.append((last, gang))
        latest[gang.range] = gang
    return pairs


def meets(fault: Fault, job: Job) -> bool:
    """Whether it struck a member or the coordinator of the job, while that had a gang."""
    seen = [s for s in job.sights if s.returned < fault.struck and "gangs" in s.status]
    if not seen or any(has_ended(sight.status) for sight in seen):
        return False
    last = max(seen, key=lambda sight: sight.invoked)
    nodes = {node for gang in last.gangs for node in gang["nodes"]}
    return bool(nodes) and bool({last.status["coordinator"], *nodes} & set(fault.nodes))
