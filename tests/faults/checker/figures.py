"""How long recoveries took, as clients saw them. Only jobs of one slice are measured."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from statistics import median

from .gangs import Gang, gangs_of
from .record import Fault, Job, Record, victims

SIMULTANEOUS_SECONDS = 1


@dataclass(frozen=True)
class Recovery:
    kind: str
    resumed_seconds: float  # From the strike until a new gang had completed a step.
    regained_seconds: float  # Until the job was further on than it had ever been.
    from_checkpoint: bool
    steps_redone: int


def recoveries(record: Record) -> Iterator[Recovery]:
    """One for each gang that was struck and replaced, unless a further strike came first."""
    blows = _blows(record.faults)
    for job in record.accepted_jobs():
        if job.acceptance["reply"]["slices_total"] == 1:
            for blow, following in zip(blows, [*blows[1:], None], strict=False):
                next_strike = following[0].struck if following else math.inf
                yield from _recoveries(job, blow, next_strike)


def _blows(faults: list[Fault]) -> list[list[Fault]]:
    blows: list[list[Fault]] = []
    for fault in faults:
        if blows and fault.struck - blows[-1][0].struck < SIMULTANEOUS_SECONDS:
            blows[-1].append(fault)
        else:
            blows.append([fault])
    return blows


def _recoveries(job: Job, blow: list[Fault], next_strike: float) -> Iterator[Recovery]:
    """Each run is a range, and may have a gang of its own."""
    if job.sights[0].returned < blow[0].struck < job.first_seen("done"):
        by_range = defaultdict(list)
        for gang in gangs_of(job):
            by_range[gang.range].append(gang)
        found = (_recovery(job, gangs, blow, next_strike) for gangs in by_range.values())
        yield from filter(None, found)


def _recovery(
    job: Job, gangs: list[Gang], blow: list[Fault], next_strike: float
) -> Recovery | None:
    struck, done = blow[0].struck, job.first_seen("done")
    earlier = [gang for gang in gangs if gang.first_seen <= struck]
    later = gangs[len(earlier) :]
    if not (earlier and later and victims(blow) & set(earlier[-1].nodes)):
        return None
    old, new = earlier[-1], min(later, key=lambda gang: gang.first_step_seen)
    resumed = min(new.first_step_seen, done)
    if resumed >= next_strike:
        return None
    further = (
        sight.returned
        for sight in job.sights
        for shown in sight.gangs
        if shown.get("range", 0) == old.range and shown["current_step"] > old.last_step
    )
    regained = max(resumed, next(further, done))
    count = len(victims(blow))
    kind = blow[0].kind if count == 1 else "two at once" if count == 2 else "more than two"
    redone = max(0, old.last_step - new.start_step)
    return Recovery(kind, resumed - struck, regained - struck, new.start_step > 0, redone)


def table(measured: Iterable[Recovery]) -> str:
    by_kind = defaultdict(list)
    for recovery in sorted(measured, key=lambda recovery: recovery.kind):
        by_kind[recovery.kind].append(recovery)
    lines = [
        "| fault | recoveries | from a checkpoint | to resuming, s | to progress regained, s "
        "| steps redone |",
        "|---|---|---|---|---|---|",
    ]
    for kind, group in by_kind.items():
        cells = [kind, len(group), sum(recovery.from_checkpoint for recovery in group)]
        cells.append(_median_and_worst([recovery.resumed_seconds for recovery in group], 1))
        cells.append(_median_and_worst([recovery.regained_seconds for recovery in group], 1))
        cells.append(_median_and_worst([recovery.steps_redone for recovery in group], 0))
        lines.append("| " + " | ".join(map(str, cells)) + " |")
    return "\n".join(lines)


def _median_and_worst(values: list[float], digits: int) -> str:
    return f"{median(values):.{digits}f} / {max(values):.{digits}f}"
