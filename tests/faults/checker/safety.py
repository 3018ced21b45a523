"""What must never happen, whatever has failed. A check yields (time, sentence) for each breach."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator

from ..api import follows_its_cluster, has_ended, needs_a_plan
from .record import Job, Record, Sight, victims

Breaches = Iterator[tuple[float, str]]

TOLERANCE = 1e-10
FEWEST_RUNS = {"bounded": 1, "certified": 1, "measured": 2}
# docs/accuracy.md: an estimate is ten times too low at most once in 10,000 times.
ESTIMATE_SLACK = 10
# A closed form ignores that the submitted tensors were rounded.
REFERENCE_ERROR = 1e-12
# docs/accuracy.md: a `bounded` job of so many is audited.
AUDITED_FLOPS = 1e11
PROGRESS = ("slices_done", "steps_done", "fraction_done")
COPIES = 3
FILES_AT_ACCEPTANCE = 3  # The upload, the leaves and the plan.
FORMAT_THAT_KEEPS_UPLOADS = 9
# docs/node.md: no file is collected before it is this old.
COLLECTION_SECONDS = 2
DISK_LOSSES = ("wipe", "roll_back", "corrupt", "rot", "destroy", "preempt", "notice")
DISK_LOSSES += ("put_back_copy",)
# docs/archive.md: all that `recover` may say once three voters are gone.
DOUBT_OF_LOGS = re.compile(
    r"harrow: the ledger serves, but was salvaged: fewer than three of the last voters' logs "
    r"[^;]*; start the nodes that are off[^\n]*\n"
)


def _uploads_are_kept_from(record: Record) -> float:
    """The end of a roll from format 8, if there was one. Until then any node may plan by it.

    A new folder says 8 for a moment in any cluster, so each node need only have said 9 once.
    """
    risen: set[str] = set()
    for number, look in enumerate(record.events("formats")):
        formats = look["formats"]
        risen |= {node for node in formats if formats[node] >= FORMAT_THAT_KEEPS_UPLOADS}
        if risen and number == 0:
            return -math.inf
        if risen >= formats.keys():
            return look["time"]
    return math.inf if record.events("formats") else -math.inf


def accepted_jobs_are_on_three_disks(record: Record) -> Breaches:
    uploads_are_kept_from = _uploads_are_kept_from(record)
    first_sent = {event["key"]: event["time"] for event in reversed(record.events("sending"))}
    first_looks = {event["job"]: event for event in reversed(record.events("copies"))}
    for id, look in first_looks.items():
        sent, looked = first_sent[look["key"]], look["time"]
        sights = record.jobs[id].sights
        lost = victims([f for f in record.faults_during(sent, looked) if f.kind in DISK_LOSSES])
        if "of_result" in look:  # It was done already, and needs nothing else.
            if len({*look["of_result"], *lost}) < COPIES:
                yield looked, f"job {id} was accepted as done, with copies on {look['of_result']}"
            continue
        under_way = any(s.invoked > looked and not has_ended(s.status) for s in sights)
        if not under_way and looked - sent >= COLLECTION_SECONDS:
            continue
        safe = [nodes for nodes in look["holders"].values() if len({*nodes, *lost}) >= COPIES]
        is_of_format_8 = sent < uploads_are_kept_from and not look["has_upload"]
        if len(safe) < FILES_AT_ACCEPTANCE - is_of_format_8 and len(lost) < COPIES:
            yield looked, f"job {id} was accepted with these copies: {look['holders']}"


def accepted_jobs_are_never_lost(record: Record) -> Breaches:
    def must_exist(job: Job, request: dict) -> bool:
        return job.sights[0].returned < request["invoked"] and request["time"] < job.delete_asked

    for request in record.events("status", "result", "cancel"):
        job = record.jobs[request["job"]]
        if request["status"] == 404 and must_exist(job, request):
            yield request["time"], f"{request['node']} does not know job {job.id}"
    for request in record.events("list"):
        if request["status"] == 200:
            for id in record.jobs.keys() - {status["id"] for status in request["jobs"]}:
                if must_exist(record.jobs[id], request):
                    yield request["time"], f"{request['node']} does not list job {id}"


def one_key_makes_one_job(record: Record) -> Breaches:
    """A job is named after its key. Deleting it frees the key."""
    jobs_by_key = defaultdict(list)
    for job in record.jobs.values():
        jobs_by_key[job.sights[0].status["name"]].append(job)
    jobs_by_key.pop("", None)
    for key, jobs in jobs_by_key.items():
        for first, second in itertools.pairwise(jobs):
            if second.sights[0].returned < first.delete_asked:
                yield second.sights[0].returned, f"key {key} made jobs {first.id} and {second.id}"
    for request in record.events("submit"):
        if request["status"] == 200 and request["reply"]["name"] != request["key"]:
            yield request["time"], f"key {request['key']} was answered with job {request['job']}"


def answers_are_right(record: Record) -> Breaches:
    """Or say that they are not, which the next check allows only to a job made to lose digits."""
    results = _announced_results(record).items()
    excused = {id for id, result in results if may_be_wrong(record, record.jobs[id], result)}
    for request in record.events("result", "library"):
        job = request.get("job", "of the library")
        if "error" in request and not request["error"] <= TOLERANCE and job not in excused:
            yield request["time"], f"job {job} has a relative error of {request['error']:.3g}"


def each_sample_is_right_or_says_so(record: Record) -> Breaches:
    """One that is inexact marks its whole result, but excuses no other sample."""
    for request in record.events("result"):
        if not (error := request.get("unmarked_error", 0)) <= TOLERANCE:
            yield request["time"], f"a sample of job {request['job']} is {error:.3g} off, unmarked"


def may_be_wrong(record: Record, job: Job, result: dict) -> bool:
    """docs/accuracy.md: only a small, `bounded` job of no samples misses a processor that errs."""
    return result["inexact"] or (
        result["assurance"] == "bounded"
        and job.id in record.miscalculated_jobs()
        and result["stats"]["flops"] < AUDITED_FLOPS
        and not job.sights[0].status["name"].endswith("-samples")
    )


def may_be_inexact(record: Record, job: Job) -> bool:
    is_lossy = job.sights[0].status["name"].endswith(("-lossy", "-lossy-samples"))
    return is_lossy or job.id in record.miscalculated_jobs()


def results_are_whole_and_final(record: Record) -> Breaches:
    results = defaultdict(set)
    for job in record.jobs.values():
        alarm_is_allowed = may_be_inexact(record, job)
        for sight in (sight for sight in job.sights if "result" in sight.status):
            if flaw := _flaw_in(sight.status, alarm_is_allowed):
                yield sight.returned, f"job {job.id} {flaw}, says {sight.node}"
            if result := sight.status["result"]:
                results[job.id].add((result["sha256"], result["exp2"]))
        if len(results[job.id]) > 1:
            yield job.sights[-1].returned, f"job {job.id} has several results: {results[job.id]}"
    for request in record.events("result"):
        id = request["job"]
        if request["status"] == 200 and request["sha256"] not in dict(results[id]):
            yield request["time"], f"{request['node']} gave other bytes than job {id} announced"


def _flaw_in(status: dict, alarm_is_allowed: bool) -> str | None:
    counts = [(status[f"{unit}_done"], status[f"{unit}_total"]) for unit in ("slices", "steps")]
    if any(done > total for done, total in counts):
        return f"has done more than there is: {counts}"
    if status["state"] != "done":
        return f"has a result while {status['state']}" if status["result"] else None
    if any(done < total for done, total in counts) or not status["result"]:
        return f"is done with only {counts}"
    if status["result"]["inexact"] and not alarm_is_allowed:
        return "is marked inexact"
    return None


def errors_are_bounded_or_measured(record: Record) -> Breaches:
    """The recorder never asks for an unchecked result."""
    results = _announced_results(record)
    for request in (request for request in record.events("result") if "error" in request):
        result, what = results[request["job"]], f"job {request['job']}"
        assurance = result["assurance"]
        runs = request.get("runs", result["stats"]["runs"])  # Samples each count their own.
        if runs < FEWEST_RUNS.get(assurance, math.inf):
            yield request["time"], f"{what} is {assurance}, after {runs} runs"
        estimate = math.inf if result["error_estimate"] is None else result["error_estimate"]
        # An error beyond the tolerance, with no alarm, is for `answers_are_right` to report.
        judged = result["inexact"] or request["error"] <= TOLERANCE
        is_a_bound = assurance == "bounded" and request["job"] not in record.miscalculated_jobs()
        limit = estimate if is_a_bound else ESTIMATE_SLACK * estimate
        if judged and not request["error"] <= limit + REFERENCE_ERROR:
            yield request["time"], f"{what} is {request['error']:.3g} off, but says {estimate:.3g}"


def _announced_results(record: Record) -> dict[str, dict]:
    sights = (sight for job in record.jobs.values() for sight in job.sights)
    return {s.status["id"]: s.status["result"] for s in sights if s.status.get("result")}


def progress_never_goes_back(record: Record) -> Breaches:
    """Against every reply, to any client, that had returned before this request was made.

    Only `harrow recover` may lose progress, and so begins the count anew.
    """
    recoveries = [event["began"] for event in record.events("recovery")]
    eras = [
        (job, list(sights))
        for job in record.jobs.values()
        for _, sights in itertools.groupby(
            job.sights, lambda s: bisect.bisect(recoveries, s.returned)
        )
    ]
    for (job, sights), key in itertools.product(eras, PROGRESS):
        returns = [sight.returned for sight in sights]
        highest = list(itertools.accumulate((s.status[key] for s in sights), max, initial=0))
        for sight in sights:
            before, now = highest[bisect.bisect_left(returns, sight.invoked)], sight.status[key]
            if now < before:
                yield (
                    sight.returned,
                    f"{key} of job {job.id} fell from {before} to {now} at {sight.node}",
                )


def a_job_that_needs_a_plan_is_paused(record: Record) -> Breaches:
    """It holds no gang, and one in doubt has made all its runs. A sight in a list has no totals."""
    for job in record.jobs.values():
        for sight in (sight for sight in job.sights if needs_a_plan(sight.status)):
            status = sight.status
            steps_left = status.get("steps_total", status["steps_done"]) - status["steps_done"]
            is_early = steps_left and not follows_its_cluster(status)
            if status["state"] != "paused" or is_early or sight.gangs:
                what = f"{status['state']}, with {steps_left} steps left and gangs {sight.gangs}"
                yield sight.returned, f"job {job.id} needs a plan, but is {what}"


def only_a_changed_cluster_changes_a_plan(record: Record) -> Breaches:
    """However full it is."""
    first_strike = min((fault.struck for fault in record.faults), default=math.inf)
    for job in record.jobs.values():
        for sight in (sight for sight in job.sights if follows_its_cluster(sight.status)):
            if sight.returned < first_strike:
                yield sight.returned, f"job {job.id} follows a cluster that has not changed"


def no_answer_is_stale(record: Record) -> Breaches:
    for job in record.jobs.values():
        end = next((sight for sight in job.sights if has_ended(sight.status)), None)
        for sight in job.sights:
            if sight.invoked > job.deleted:
                yield sight.returned, f"{sight.node} shows job {job.id} after its deletion"
            elif end and _contradicts(sight, end):
                was, now = end.status["state"], sight.status["state"]
                yield sight.returned, f"job {job.id} was {was}, but {sight.node} says {now}"
    for request in record.events("result"):
        done = record.jobs[request["job"]].first_seen("done")
        if request["status"] == 409 and done < request["invoked"]:
            yield request["time"], f"{request['node']} has no result for job {request['job']}"


def _contradicts(sight: Sight, end: Sight) -> bool:
    must_agree = sight.invoked > end.returned or has_ended(sight.status)
    return must_agree and sight.status["state"] != end.status["state"]


def tokens_open_only_their_own_jobs(record: Record) -> Breaches:
    """A node that cannot tell must say 503, and neither take a token nor deny it."""
    allowed = {"valid": (None, 503, 200, 404), "revoked": (None, 503, 401)}
    for request in record.events("pry"):
        if request["foreign"] or request["status"] not in allowed[request["token"]]:
            what = f"{request['status']} and others' jobs {request['foreign']}"
            yield request["time"], f"{request['node']} gave a {request['token']} token {what}"


def drained_nodes_are_left_alone(record: Record) -> Breaches:
    for drain, job in itertools.product(record.events("drained"), record.jobs.values()):
        for sight in job.sights:
            if drain["since"] < sight.invoked and sight.returned < drain["time"]:
                gangs = sight.gangs + sight.status.get("duplicates", [])
                used = [sight.status.get("coordinator"), *(n for g in gangs for n in g["nodes"])]
                if drain["node"] in used:
                    yield sight.returned, f"job {job.id} uses {drain['node']}, called safe to stop"


def no_node_crashes(record: Record) -> Breaches:
    for event in record.events("crash"):
        yield event["time"], f"{event['node']} ended by itself, with code {event['code']}"


def nodes_stop_cleanly(record: Record) -> Breaches:
    for event in record.events("detail"):
        if event.get("exit_code", 0) != 0:
            yield event["time"], f"after SIGTERM, a node's exit code was {event['exit_code']}"


def commands_succeed(record: Record) -> Breaches:
    """The other checks show whether a recovery that was in doubt has lost anything."""
    for event in record.events("command"):
        only_doubts = event["code"] == 1 and DOUBT_OF_LOGS.fullmatch(event["said"])
        if event["code"] != 0 and not only_doubts:
            yield event["time"], f"`{event['verb']}` exited with {event['code']}: {event['said']}"


def no_reply_is_a_bug(record: Record) -> Breaches:
    """Every request of the recorder is valid, and nothing damages it on its way."""
    for request in record.events("submit", "status", "list", "result", "cancel", "delete"):
        allowed = {"submit": (400, 429), "result": (404, 409), "list": ()}
        if request["status"] not in (None, 200, 503, *allowed.get(request["event"], (404,))):
            what = f"{request['event']} with {request['status']}: {request['complaint']}"
            yield request["time"], f"{request['node']} answered a {what}"


def memory_stays_under_the_cap(record: Record) -> Breaches:
    for event in record.events("memory"):
        if event["peak"] > event["cap"]:
            yield event["time"], f"{event['node']} reached {event['peak']} of {event['cap']} bytes"
