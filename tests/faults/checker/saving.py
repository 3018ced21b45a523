"""When a gang must save at once: at a notice, and for a backup."""

from .gangs import successions
from .record import Fault, Job, Record
from .safety import Breaches


def notice_costs_no_work(record: Record) -> Breaches:
    """Unless a node has said that it could not hand everything over."""
    for fault in (fault for fault in record.faults if _is_a_clean_notice(record, fault)):
        for job in record.jobs.values():
            reached = _steps_before(job, fault.struck)
            for old, new in successions(job) if reached else []:
                step = reached.get((old.epoch, old.range), 0)
                alone = record.faults_during(fault.struck, new.first_seen) == [fault]
                if alone and new.start_step < step:
                    what = f"from step {step} to {new.start_step}"
                    yield new.first_seen, f"a notice set job {job.id} back {what}"


def _is_a_clean_notice(record: Record, fault: Fault) -> bool:
    details = (e for e in record.events("detail") if fault.struck <= e["time"] <= fault.healed)
    return fault.kind == "notice" and not any("kept_its_disk" in event for event in details)


def backups_name_unsaved_work(record: Record) -> Breaches:
    """A gang whose checkpoint is still behind afterwards cannot have saved for the backup."""
    for backup in record.events("backup"):
        for job in record.jobs.values():
            reached = _steps_before(job, backup["began"])
            if job.id not in backup.get("said", "") and any(
                gang["checkpoint_step"] < reached.get((gang["epoch"], gang.get("range", 0)), 0)
                for sight in job.sights
                if sight.invoked > backup["time"]
                for gang in sight.gangs
            ):
                yield backup["time"], f"a backup lacks work of job {job.id}, and does not say so"


def _steps_before(job: Job, time: float) -> dict[tuple[int, int], int]:
    """Of the gangs that it was last seen to have, by epoch and range."""
    seen = [sight for sight in job.sights if sight.returned < time and "gangs" in sight.status]
    gangs = max(seen, key=lambda sight: sight.invoked).gangs if seen else []
    return {(gang["epoch"], gang.get("range", 0)): gang["current_step"] for gang in gangs}
