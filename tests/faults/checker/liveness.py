"""What must happen, and how soon, as long as the faults stay inside the failure model."""

import itertools
import math
import re
from collections.abc import Iterator

from ..api import has_ended
from .gangs import Gang, gangs_of, meets, successions, unsaved_stretches
from .record import Fault, Job, Record, Sight, victims
from .safety import Breaches

RESUME_SECONDS = 60
TOLERATED_FAILURES = 2
GOING_WIDE = "it is being planned again, in wide arithmetic, since doubles have lost its digits"
FEWEST_NODES = 5
# A checkpoint is written before it is reported, and a fault may have struck it then.
CHECKPOINT_WRITE_SECONDS = 3
# Beyond the interval: to reach a place for a checkpoint and save it, on overloaded processors.
SAVE_SECONDS = 15
# Few runs of the soak last that long, so one that goes almost wholly unsaved is allowed less.
MOST_OF_A_RUN = 0.75
WHOLE_RUN_SECONDS = 5
# Two leases: time enough to notice that a node has stopped.
NOTICE_SECONDS = 20
# docs/scheduling.md: a job that has waited this long goes by age.
OVERTAKING_SECONDS = 120
# docs/scheduling.md: a job with less work than this does not wait for processors.
SMALL_WORK_SECONDS = 5
# Steps that are reported this soon after a strike may have been made before it.
REPORT_SECONDS = 4
MADE_WAY = "it has made way for another job"
STOPS = ("kill", "pause", "vanish", "power_off", "wipe", "roll_back", "corrupt", "destroy")
STOPS += ("terminate", "preempt", "return_late", "notice", "put_back_copy")
# These end a lease. A job that needs the node must then say that it is paused, not queued.
ABSENCES = (*STOPS, "isolate", "one_way", "cut_ledger", "split")


def accepted_jobs_finish(record: Record) -> Breaches:
    fetched = {request["job"] for request in record.events("result") if request["status"] == 200}
    for job in record.accepted_jobs():
        last = next((s for s in job.sights if has_ended(s.status)), job.sights[-1])
        state = last.status["state"]
        if state == "done" and job.id not in fetched:
            yield last.returned, f"the result of job {job.id} could never be fetched"
        elif state != "done" and not (state == "cancelled" and job.cancel_asked < last.returned):
            yield last.returned, f"{_named(job)} was left {state}: {last.status['reason']!r}"


def results_stay_until_deleted(record: Record) -> Breaches:
    """The recorder fetches each result again, until it is served, and only then deletes it."""
    last_fetches = {request["job"]: request for request in record.events("result")}
    for id, request in last_fetches.items():
        if request["status"] != 200:
            yield request["time"], f"the result of job {id} is not served: {request['complaint']}"


def jobs_resume_within_a_minute(record: Record) -> Breaches:
    """A job may stand still for 60 s after the latest strike, unless it is rightly paused."""
    for job in record.accepted_jobs():
        for stopped, went_on in itertools.pairwise(_advances(job, record.end)):
            if went_on - stopped <= RESUME_SECONDS:
                continue
            moments = [stopped, *_restarts_of_the_clock(record, job, stopped, went_on), went_on]
            for begin, end in itertools.pairwise(moments):
                if end - begin > RESUME_SECONDS and not _excused(record, job, begin):
                    seen = _last_status(job, begin + RESUME_SECONDS)
                    how = f"{seen['state']}, {seen['reason']!r}, gangs {seen.get('gangs')}"
                    yield begin, f"{_named(job)} stood still for {end - begin:.0f} s: {how}"


def _advances(job: Job, end_of_record: float) -> Iterator[float]:
    """When it was accepted, and whenever it or one of its gangs was seen further on."""
    highest: dict[object, int] = {}
    yield job.acceptance["time"]
    for sight in job.sights:
        counts = {key: sight.status[key] for key in ("slices_done", "steps_done")}
        for gang in sight.gangs:
            name = gang["epoch"], gang.get("range")
            counts[name] = gang["current_step"]
            # A gang that is still reading its checkpoint shows that step, but no `resumed_at`.
            resumed_at = gang["resumed_at"]
            highest.setdefault(name, gang["checkpoint_step"] if resumed_at is None else resumed_at)
        risen = {key: count for key, count in counts.items() if count > highest.get(key, 0)}
        highest |= risen
        if risen or has_ended(sight.status):
            yield max(sight.returned, job.acceptance["time"])
        if has_ended(sight.status):
            return
    yield end_of_record


def _restarts_of_the_clock(record: Record, job: Job, begin: float, end: float) -> list[float]:
    """Each strike, and each healing of a cluster that could not have run the job."""
    moments = [fault.struck for fault in record.faults]
    moments += _rightly_queued(record, job, begin, end)
    moments += _rightly_making_way(record, job, begin, end)
    for time in (fault.healed for fault in record.faults if fault.healed < math.inf):
        if _beyond_the_model(record, time) or _short_of_nodes(record, job, time):
            moments.append(time)
    return sorted(time for time in moments if begin < time < end)


def _rightly_queued(record: Record, job: Job, begin: float, end: float) -> Iterator[float]:
    """No time is promised for a first turn: these are the moments when others filled the nodes, or
    the processors.

    Another job is due only its fewest nodes, since it must give back the rest.
    """
    started = next((s.returned for s in job.sights if _has_started(s.status)), end)
    room = record.room
    needed = room.enough_for(_planned(job, begin))
    held: dict[str, int] = {}
    busy: dict[str, int] = {}
    for sight in _sights_of_jobs_ahead(record, job, begin, min(started, end)):
        nodes = [node for gang in sight.gangs for node in gang["nodes"]]
        held[sight.status["id"]] = min(room.on(nodes), room.enough_for(sight.status))
        busy[sight.status["id"]] = min(len(nodes), sight.status["plan"]["min_nodes"])
        faults = record.faults_during(sight.returned, sight.returned)
        nodes_are_full = room.without(victims(faults)) - sum(held.values()) < needed
        if nodes and (
            (nodes_are_full and _may_fit(record, job, sight.returned))
            or _waits_for_processors(record, job, sight.returned, sum(busy.values()))
        ):
            yield sight.returned


def _rightly_making_way(record: Record, job: Job, begin: float, end: float) -> Iterator[float]:
    """Where two jobs that have begun cannot both fit, one must wait. These are the moments when
    the job says that it has made way, and the nodes that are well cannot hold it beside the others.

    Those count at their fewest nodes, and only if they are older than the job, or had begun while
    it still had a gang.
    """
    said = [
        sight.returned
        for sight in job.sights
        if begin < sight.returned < end
        and sight.status["state"] == "paused"
        and MADE_WAY in (sight.status["reason"] or "")
    ]
    if not said or _is_owed_a_resume(record, job, begin, end):
        return
    asked = (sight.invoked for sight in job.sights if sight.gangs and sight.returned <= begin)
    last_ran = max(asked, default=-math.inf)
    others = [
        other
        for other in record.jobs.values()
        if other is not job
        and other.sights[-1].returned > said[0]
        and (other.sights[0].returned < job.sights[0].returned or _had_begun(other, last_ran))
    ]
    for time in said:
        away = victims(record.faults_during(time, time))
        held = sum(_room_due_to(record, other, time, away) for other in others)
        if held and record.room.without(away) - held < record.room.enough_for(_planned(job, time)):
            yield time


def _is_owed_a_resume(record: Record, job: Job, stopped: float, went_on: float) -> bool:
    """A fault has met its nodes, and it has not gone on since."""
    return any(
        stopped - REPORT_SECONDS < fault.struck < went_on
        and meets(fault, job)
        and not any(
            fault.struck < gang.first_asked and gang.first_step_seen <= stopped
            for gang in gangs_of(job)
        )
        for fault in record.faults
    )


def _had_begun(job: Job, time: float) -> bool:
    return any(_has_started(sight.status) for sight in job.sights if sight.returned <= time)


def _room_due_to(record: Record, job: Job, time: float, away: set[str]) -> int:
    """What it runs on at that time, but no more than it needs."""
    seen = [sight for sight in job.sights if sight.returned <= time]
    whole = [sight for sight in seen if "gangs" in sight.status]
    if not whole or job.deleted < time or any(has_ended(sight.status) for sight in seen):
        return 0
    last = max(whole, key=lambda sight: sight.invoked)
    nodes = {node for gang in last.gangs for node in gang["nodes"]} - away
    return min(record.room.on(nodes), record.room.enough_for(last.status))


def _may_fit(record: Record, job: Job, time: float) -> bool:
    """Among mixed nodes a job may need less room than its largest nodes have. It must then say that
    it waits for no more nodes than are present, and the record must prove that those would do."""
    away = victims([f for f in record.faults_during(time, time) if f.kind in ABSENCES])
    present, accepted = record.room.without(away), _planned(job, time)
    if present >= record.room.enough_for(accepted):
        return True
    few_enough = _nodes_waited_for(job, time) <= len(record.nodes) - len(away)
    return few_enough and _has_computed_in(record, job, present)


def _has_computed_in(record: Record, job: Job, room: int) -> bool:
    """At some time, it or a job of the same needs had a gang of no more room, which got on."""

    def needs(one: Job) -> tuple[int, int]:
        plan = one.acceptance["reply"]["plan"]
        return plan["min_nodes"], plan["min_nodes_peak_bytes"]

    return any(
        len(gang.nodes) >= needs(job)[0]
        and record.room.on(gang.nodes) <= room
        and gang.first_step_seen < math.inf
        for alike in record.accepted_jobs()
        if needs(alike) == needs(job)
        for gang in gangs_of(alike)
    )


def _nodes_waited_for(job: Job, time: float) -> float:
    """Infinite unless it says that it only waits for its turn."""
    said = re.match(r"waiting for (?:its turn at )?(\d+) node", _reason(job, time))
    return int(said[1]) if said else math.inf


def _waits_for_processors(record: Record, job: Job, time: float, busy_nodes: int) -> bool:
    """It says so, with the documented limit for the host, and the jobs ahead of it reach that."""
    return (
        busy_nodes >= record.busy_limit
        and _reason(job, time).startswith(f"waiting for processors: {record.busy_limit} ")
        and job.acceptance["reply"]["plan"]["node_seconds"] >= SMALL_WORK_SECONDS
    )


def _reason(job: Job, time: float) -> str:
    return _last_status(job, time)["reason"] or ""


def _has_started(status: dict) -> bool:
    return status["state"] == "running" or status["steps_done"] > 0


def _sights_of_jobs_ahead(record: Record, job: Job, begin: float, end: float) -> list[Sight]:
    """Each only up to its job's end: a slow reply must not bring a gang back."""
    sights = []
    for other in record.jobs.values():
        if other.sights[0].returned < job.acceptance["time"] + OVERTAKING_SECONDS:
            ended = next((s.returned for s in other.sights if has_ended(s.status)), math.inf)
            sights += [s for s in other.sights if "gangs" in s.status and s.returned <= ended]
    return sorted((s for s in sights if begin < s.returned < end), key=lambda s: s.returned)


def _excused(record: Record, job: Job, begin: float) -> bool:
    """A job is not short of nodes if it says itself that those which are well would do."""
    due = begin + RESUME_SECONDS
    well = len(record.nodes) - len(victims(record.faults_during(due, due)))
    short = _short_of_nodes(record, job, due) and _nodes_waited_for(job, due) > well
    if short and _last_status(job, due)["state"] == "paused":
        return True
    return _beyond_the_model(record, due)


def _beyond_the_model(record: Record, time: float) -> bool:
    """A full store harms neither the ledger nor what is stored, so the job can at least pause."""
    faults = [f for f in record.faults_during(time, time) if f.kind != "fill_store"]
    return len(victims([f for f in faults if f.absorbed >= time])) > TOLERATED_FAILURES


def _short_of_nodes(record: Record, job: Job, time: float) -> bool:
    well = record.room.without(victims(record.faults_during(time, time)))
    return well < record.room.enough_for(_planned(job, time))


def _planned(job: Job, time: float) -> dict:
    """The latest status that shows its plan, which may have changed since its acceptance."""
    whole = [s for s in job.sights if s.returned <= time and s.status.get("plan")]
    return max(whole, key=lambda s: s.invoked).status if whole else job.acceptance["reply"]


def _last_status(job: Job, time: float) -> dict:
    return next((s for s in reversed(job.sights) if s.returned <= time), job.sights[0]).status


def only_work_since_the_checkpoint_is_redone(record: Record) -> Breaches:
    """Unless more nodes have failed since it was written than a checkpoint survives: two, or all
    of one rack. They count anew whenever it is seen to have all its shards again."""

    def is_survived(faults: list[Fault]) -> bool:
        racks = {record.racks.get(node) or node for node in victims(faults)}
        return len(victims(faults)) <= TOLERATED_FAILURES or len(racks) == 1

    for rounds, time, sentence in _lost_checkpoints(record):
        if all(map(is_survived, rounds)):
            yield time, sentence


def late_nodes_cost_no_checkpoint(record: Record) -> Breaches:
    """However many nodes are a little late after a power cut, no disk has lost anything."""
    for rounds, time, sentence in _lost_checkpoints(record):
        if {fault.kind for faults in rounds for fault in faults} == {"power_off", "return_late"}:
            yield time, sentence


def _lost_checkpoints(record: Record) -> Iterator[tuple[list[list[Fault]], float, str]]:
    """Each with the faults since it was written, from one repair of its shards to the next."""
    for job in record.jobs.values():
        for old, new in successions(job):
            if new.start_step >= old.checkpoint_step:
                continue
            written = _when_saved(job, old) - CHECKPOINT_WRITE_SECONDS
            steps = f"step {new.start_step}, not checkpoint {old.checkpoint_step}"
            sentence = f"{_named(job)}, epoch {new.epoch}, resumed from {steps}"
            repairs = [e["time"] for e in record.events("protected") if e["job"] == job.id]
            times = [written, *(t for t in repairs if written < t < new.first_seen), new.first_seen]
            rounds = [record.faults_during(*span) for span in itertools.pairwise(times)]
            yield rounds, new.first_seen, sentence


def long_jobs_take_checkpoints(record: Record) -> Breaches:
    """Without this, the check above would pass a job that took none."""
    for job in record.jobs.values():
        run_steps = _steps_of_a_run(job)
        for stretch in unsaved_stretches(job):
            seconds = sum(end - begin for begin, end in stretch.work if _can_save(record, begin))
            most_of_a_run = stretch.step - stretch.checkpoint_step > MOST_OF_A_RUN * run_steps
            allowed = WHOLE_RUN_SECONDS if most_of_a_run else SAVE_SECONDS
            if seconds > record.checkpoint_seconds + allowed:
                what = f"computed for {seconds:.0f} s after checkpoint {stretch.checkpoint_step}"
                yield stretch.work[-1][1], f"{_named(job)}, range {stretch.range}, {what}"


def _steps_of_a_run(job: Job) -> float:
    """Known only once the job is done."""
    done = next((sight.status for sight in job.sights if sight.status.get("result")), None)
    return done["steps_total"] / done["result"]["stats"]["runs"] if done else math.inf


def _can_save(record: Record, time: float) -> bool:
    """A failed node may hold a checkpoint up until it is noticed, and a bad disk for good."""
    return all(
        fault.kind in ABSENCES and time > fault.struck + NOTICE_SECONDS
        for fault in record.faults_during(time, time)
    )


def _when_saved(job: Job, gang: Gang) -> float:
    """When its checkpoint was first shown. But one that was only ever shown by gangs that tried to
    read it is as old as the last sight of the gang before them, which saved it as it stopped."""
    shown = [
        (s.returned, g) for s in job.sights for g in s.gangs if g.get("range", 0) == gang.range
    ]
    reports = [(time, g) for time, g in shown if g["checkpoint_step"] == gang.checkpoint_step]
    first, epochs = reports[0][0], {g["epoch"] for _, g in reports}
    if any(g["current_step"] != gang.checkpoint_step for _, g in shown if g["epoch"] in epochs):
        return first
    return max((time for time, _ in shown if time < first), default=first)


def pauses_give_their_figures(record: Record) -> Breaches:
    """Once it has been short of running nodes for a while, it must say how many it needs."""
    for job in record.accepted_jobs():
        for sight in (sight for sight in job.sights if sight.status["state"] == "paused"):
            reason = sight.status["reason"] or ""
            needed = _planned(job, sight.returned)["plan"]["min_nodes"]
            short = len(record.nodes) - len(_long_stopped(record, sight)) < needed
            if reason == GOING_WIDE and not short:  # It lacks nothing, so it has no figure to give.
                continue
            if not re.search(rf"\b{needed}\b" if short else r"\d", reason):
                yield sight.returned, f"job {job.id} is paused with the reason {reason!r}"


def _long_stopped(record: Record, sight: Sight) -> set[str]:
    faults = record.faults_during(sight.returned, sight.invoked - NOTICE_SECONDS)
    return victims([fault for fault in faults if fault.kind in STOPS])


def jobs_are_refused_only_when_nodes_are_short(record: Record) -> Breaches:
    for request in record.events("submit", "library"):
        if request.get("status") != 400 and "raised" not in request:
            continue
        begin, end = request["invoked"], request["time"]
        away = victims([f for f in record.faults if f.struck <= end and f.recovered >= begin])
        refused = request.get("raised", "Refused") == "Refused"
        explained = any(map(str.isdigit, request["complaint"])) and refused
        short = len(record.nodes) - len(away) < FEWEST_NODES
        if not (short and (explained or request.get("raised") == "Unavailable")):
            yield end, f"with {sorted(away)} away, a client was told: {request['complaint']}"


def submissions_get_through(record: Record) -> Breaches:
    """Nodes that are well may turn clients away for 60 s after a strike, if they take no job.

    A refusal stands until some job is accepted, or that client is served for that key. Serving any
    other repeat ends nothing, since a cluster that takes no job may still know the old ones.
    """
    strikes = [fault.struck for fault in record.faults]
    acceptances = {job.acceptance["time"] for job in record.accepted_jobs()}
    served: set[tuple] = set()
    refused_since: dict[tuple, float] = {}
    for request in record.events("submit"):
        now, call = request["time"], (request["client"], request["key"])
        faults = record.faults_during(request["invoked"], now)
        if request["status"] == 200:
            served.add(call)
            refused_since.pop(call, None)
        if now in acceptances or len(victims(faults)) > TOLERATED_FAILURES:
            refused_since.clear()
        elif request["status"] != 200 and request["node"] not in victims(faults):
            since = min(refused_since.values(), default=now)
            if any(since < strike < now for strike in strikes):
                refused_since = dict.fromkeys(refused_since, now)
            elif now - since > RESUME_SECONDS:
                yield since, f"no job was accepted for {now - since:.0f} s: {request['complaint']}"
                refused_since.clear()
            if call not in served:  # Or it has only lost the race against its own twin.
                refused_since.setdefault(call, now)


def the_cluster_repairs_itself(record: Record) -> Breaches:
    for event in record.events("unrepaired"):
        yield event["time"], f"still not repaired: {event['trouble']}"


def drains_finish(record: Record) -> Breaches:
    for event in record.events("undrained"):
        yield event["time"], f"{event['node']} is still not safe to stop: {event['duties']}"


def the_history_is_whole(record: Record) -> Breaches:
    if not record.events("end") or not record.accepted_jobs():
        yield record.end, "the recorder did not finish, or no job was accepted"


def _named(job: Job) -> str:
    return f"job {job.id} ({job.sights[0].status['name']})"
