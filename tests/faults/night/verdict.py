"""The checker's verdict, with two checks more.

The checker restarts every job's 60 s at any strike. Here strikes come more often than that, and
most miss any one job, so only a strike on the job's own nodes may restart its clock.
"""

import itertools
import math
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median

from ..api import has_ended
from ..checker import Record, report
from ..checker.gangs import gangs_of, meets, successions
from ..checker.liveness import (
    NOTICE_SECONDS,
    REPORT_SECONDS,
    RESUME_SECONDS,
    STOPS,
    TOLERATED_FAILURES,
)
from ..checker.record import Fault, Job, victims
from ..checker.safety import Breaches


@dataclass(frozen=True)
class Hit:
    job: Job
    fault: Fault
    seconds: float  # Until the job had resumed, or ended, or was hit again.


def hits(record: Record) -> Iterator[Hit]:
    for job in record.accepted_jobs():
        faults = [fault for fault in record.faults if meets(fault, job)]
        ended = next((s.returned for s in job.sights if has_ended(s.status)), record.end)
        for fault in faults:
            if _is_covered(record, fault, job):
                again = [other.struck for other in faults if other.struck > fault.struck]
                yield Hit(job, fault, min(ended, _resumed(job, fault), *again) - fault.struck)


def _resumed(job: Job, fault: Fault) -> float:
    """A new gang has completed a step; or the job has others, and their steps are counted."""
    gangs = gangs_of(job)
    old = {gang.epoch for gang in gangs if gang.first_seen < fault.struck}
    new = [g for g in gangs if g.epoch not in old and not set(g.nodes) & set(fault.nodes)]
    settled = fault.struck + REPORT_SECONDS
    earlier = [s for s in job.sights if s.invoked <= settled]
    first_after = next((s for s in job.sights if s.invoked > settled), job.sights[-1])
    steps = max(s.status["steps_done"] for s in [*earlier, first_after])
    further = (s.returned for s in job.sights if s.status["steps_done"] > steps)
    return min([next(further, math.inf), *(gang.first_step_seen for gang in new)])


def _is_covered(record: Record, fault: Fault, job: Job) -> bool:
    """Otherwise the checker alone judges it, from the healing."""
    faults = record.faults_during(fault.struck, fault.struck)
    unabsorbed = victims([other for other in faults if other.absorbed >= fault.struck])
    enough = (
        len(record.nodes) - len(victims(faults)) >= job.acceptance["reply"]["plan"]["min_nodes"]
    )
    return enough and len(unabsorbed) <= TOLERATED_FAILURES


def each_struck_job_resumes(record: Record) -> Breaches:
    for hit in hits(record):
        if hit.seconds > RESUME_SECONDS:
            what = f"{hit.seconds:.0f} s to resume after {hit.fault.kind} {hit.fault.nodes}"
            yield hit.fault.struck, f"job {hit.job.id} took {what}"


def broken_gangs_are_not_listed(record: Record) -> Breaches:
    stops = [fault for fault in record.faults if fault.kind in STOPS]
    for fault, job in itertools.product(stops, record.jobs.values()):
        for sight in job.sights:
            known = fault.struck + NOTICE_SECONDS < sight.invoked and sight.returned < fault.healed
            if known and (gone := {n for g in sight.gangs for n in g["nodes"]} & set(fault.nodes)):
                yield sight.returned, f"job {job.id} still lists a gang with {sorted(gone)}"


def judge(name: str, record: Record) -> int:
    """Prints the figures and the violations. Returns an exit code."""
    code = report({name: record})
    _print_figures(record)
    breaches = [
        f"VIOLATION {name}: {check.__name__}: {record.clock(time)} {sentence}"
        for check in (each_struck_job_resumes, broken_gangs_are_not_listed)
        for time, sentence in check(record)
    ]
    print(*breaches, f"{len(breaches)} violations of the night's own checks", sep="\n")
    return 1 if breaches else code


def _print_figures(record: Record) -> None:
    found = list(hits(record))
    seconds = [hit.seconds for hit in found] or [math.nan]
    times = f"{median(seconds):.1f} / {max(seconds):.1f} s"
    print(f"{len(found)} times a strike met a running job, which resumed in {times}")
    split = {e["job"] for e in record.events("work") if e["flops"] < e["whole_flops"] / 2}
    print(
        f"{len(split)} jobs were split, and {len(split & {h.job.id for h in found})} of them struck"
    )
    pairs = [pair for job in record.jobs.values() for pair in successions(job)]
    behind = sum(new.start_step < old.checkpoint_step for old, new in pairs)
    print(f"{behind} of {len(pairs)} successors began before their range's last checkpoint")
