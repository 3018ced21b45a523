"""What docs/backup.md promises, judged by a new cluster that was given the trial's last backup."""

import math

from .record import Job, Record
from .safety import TOLERANCE, Breaches, may_be_inexact, may_be_wrong


def backups_hold_what_was_confirmed(record: Record) -> Breaches:
    restored = {event["job"]: event for event in record.events("restored")}
    for backup in record.events("backup")[-1:]:
        for job in record.jobs.values():
            if flaw := _flaw_in(record, job, backup, restored.get(job.id)):
                yield backup["time"], f"after a restore, job {job.id} {flaw}"


def _flaw_in(record: Record, job: Job, backup: dict, seen: dict | None) -> str | None:
    began, ended = backup["began"], backup["time"]
    if not seen:
        return "is missing" if job.sights[0].returned < began and ended < job.delete_asked else None
    if job.deleted < began:
        return "is back, though it had been deleted"
    if seen["state"] != "done":
        # The library cancels jobs with no request in the record.
        cancelled = min(job.cancel_asked, job.first_seen("cancelled"))
        was_cancelled = seen["state"] == "cancelled" and cancelled < ended
        was_done = job.first_seen("done") < math.inf
        return None if was_cancelled and not was_done else f"was left {seen['state']}"
    if job.first_seen("cancelled") < began:
        return "is done, though it had been cancelled"
    result = seen["result"]
    earlier = [
        s.status["result"] for s in job.sights if s.returned < began and "result" in s.status
    ]
    if any(each["sha256"] != seen["sha256"] for each in filter(None, [result, *earlier])):
        return "has other bytes than were announced"
    if result["inexact"] and not may_be_inexact(record, job):
        return "is marked inexact"
    if not (seen.get("error", 0) <= TOLERANCE or may_be_wrong(record, job, result)):
        return f"has a relative error of {seen['error']:.3g}"
    return None
