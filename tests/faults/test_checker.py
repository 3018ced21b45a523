"""The checker can fail: each history here is made by hand, and breaks one promise."""

import itertools
import math

import numpy as np
import pytest

from .checker import Record, check
from .checker.figures import recoveries
from .checker.liveness import GOING_WIDE
from .checker.verdict import CHECKS
from .driver.episodes import ADDED, EXTRA, NEVER_LEFT_OUT, draw_episodes
from .night.verdict import each_struck_job_resumes
from .recorder.requests import LISTED_KEYS
from .recorder.workloads import ring_of_slices

NODES = [f"n{number}" for number in range(7)]
RESULT = {"sha256": "abc", "exp2": 0, "inexact": False, "error_estimate": 1e-13}
RESULT |= {"assurance": "measured", "stats": {"runs": 2}}
ALARM = RESULT | {"inexact": True, "error_estimate": 1e-6}
THREE_COPIES = {"upload": NODES[:3], "network": NODES[:3], "plan": NODES[:3]}


def gang(epoch: int, step: int, checkpoint: int, resumed_at: int | None = None) -> dict:
    nodes = NODES[epoch : epoch + 2]
    steps = {"current_step": step, "checkpoint_step": checkpoint, "resumed_at": resumed_at}
    return {"epoch": epoch, "nodes": nodes, **steps}


def job(steps: int, *gangs: dict, **changes: object) -> dict:
    status = {"id": "j", "name": "key", "state": "running", "reason": "", "result": None}
    status |= {"steps_done": steps, "steps_total": 100, "slices_done": 0, "slices_total": 1}
    status |= {"fraction_done": steps / 100}
    status |= {"coordinator": None}
    plan = {"min_nodes": 6, "min_nodes_peak_bytes": 60 << 20}
    return status | {"gangs": list(gangs), "plan": plan} | changes


def done(**changes: object) -> dict:
    return job(100, **{"state": "done", "slices_done": 1, "result": RESULT, **changes})


def request(event: str, time: float, status: int = 200, **fields: object) -> dict:
    line = {"event": event, "invoked": time - 0.1, "time": time, "node": "n0", "status": status}
    return line | {"client": "c", "job": "j", "key": "key", "complaint": "only 4 nodes"} | fields


def sight(time: float, status: dict, **fields: object) -> dict:
    return request("status", time, reply=status, **fields)


def event(name: str, time: float, **fields: object) -> dict:
    return {"event": name, "time": time, **fields}


def strike(number: int, time: float, *nodes: str, kind: str = "kill") -> dict:
    return event("strike", time, fault=number, kind=kind, nodes=list(nodes))


def story(resumed: float = 20, **changes: dict | None) -> Record:
    """One job that survives one kill. Each change replaces, removes or adds a line."""
    lines = {
        "start": event("start", 0, unix=1e9, nodes=NODES),
        "sending": event("sending", 0.5, key="key"),
        "submit": request("submit", 1, reply=job(0, state="queued")),
        "copies": event("copies", 1.1, job="j", key="key", holders=THREE_COPIES),
        "before": sight(9, job(50, gang(1, 50, 40))),
        "strike": strike(1, 10, "n1"),
        "formed": sight(resumed - 1, job(50, gang(2, 40, 40, resumed_at=40))),
        "resumed": sight(resumed, job(50, gang(2, 41, 40, resumed_at=40))),
        "regained": sight(resumed + 2, job(60, gang(2, 60, 40, resumed_at=40))),
        "done": sight(resumed + 5, done()),
        "result": request("result", resumed + 6, sha256="abc", error=1e-14),
        "end": event("end", resumed + 50),
    }
    return Record([line for line in (lines | changes).values() if line], [])


def other_job(time: float, id: str = "k", min_nodes: int = 2) -> dict:
    status = job(int(time) // 10, gang(1, int(time), 0), id=id, name=id)
    return sight(time, status | {"plan": {"min_nodes": min_nodes}}, job=id)


def queued(until: float, others: list[dict], before: dict | None = None) -> Record:
    """The job needs six of the seven nodes, and others have two of them for a time."""
    lines = {f"other {number}": line for number, line in enumerate(others)}
    return story(resumed=until, before=before, strike=None, **lines)


def turned_away(at: str, times: tuple = (11, 40, 72), **changes: dict) -> Record:
    refusal = {"client": "d", "job": None, "node": at}
    lines = {str(time): request("submit", time, 503, **refusal) for time in times}
    return story(resumed=30, **lines | changes)


def repeat_by(client: str, time: float) -> dict:
    return request("submit", time, client=client, reply=job(50))


def computing(checkpoint_every: int, steps_a_second: int = 1, **changes: dict) -> Record:
    """A second gang of the job does 30 steps of its run's 50, or more if it is faster."""
    lines = {"settings": event("settings", 0, checkpoint_seconds=5), "strike": None}
    for second in range(30 if steps_a_second == 1 else 50 // steps_a_second):
        step = second * steps_a_second
        shown = gang(3, step, step - step % checkpoint_every) | {"range": 1}
        lines[f"step {step}"] = sight(10 + second, job(50, shown))
    return story(resumed=45, **lines | changes)


def computing_beside_a_checkpoint(checkpoint: int) -> Record:
    """As above, but another gang has saved the work that they share up to that step."""
    shown = [gang(3, step, checkpoint) | {"range": 1} for step in range(30)]
    lines = {f"step {step}": sight(10 + step, job(50, one)) for step, one in enumerate(shown)}
    return computing(checkpoint_every=100, **lines)


def lossy(result: dict, **errors: float) -> Record:
    key = "key-lossy"
    return story(
        sending=event("sending", 0.5, key=key),
        submit=request("submit", 1, key=key, reply=job(0, name=key)),
        copies=None,
        done=sight(25, done(name=key, result=result)),
        result=request("result", 26, sha256="abc", **errors),
    )


def miscalculated(id: str, result: dict, error: float) -> Record:
    return story(
        flips=event("detail", 22, fault=2, miscalculated=id),
        done=sight(25, done(result=result)),
        result=request("result", 26, sha256="abc", error=error),
    )


def run_once(assurance: str, error: float) -> Record:
    result = RESULT | {"assurance": assurance, "error_estimate": 1e-11, "stats": {"runs": 1}}
    return story(
        done=sight(25, done(result=result)),
        result=request("result", 26, sha256="abc", error=error),
    )


def miscalculated_and_bounded(flops: float, key: str = "key") -> Record:
    result = RESULT | {"assurance": "bounded", "stats": {"runs": 1, "flops": flops}}
    return story(
        submit=request("submit", 1, key=key, reply=job(0, name=key)),
        flips=event("detail", 22, fault=2, miscalculated="j"),
        done=sight(25, done(name=key, result=result)),
        result=request("result", 26, sha256="abc", error=1e-3),
    )


def restored(began: float, deleted: bool = False, cancel: bool = False, **seen: object) -> Record:
    """With nothing seen, the new cluster lacks the job."""
    line = event("restored", 60, job="j", state="done", result=RESULT, sha256="abc") | seen
    return story(
        backup=event("backup", began + 1, began=began),
        restored=line if seen else None,
        delete=request("delete", 30) if deleted else None,
        cancel=request("cancel", 25.5, reply=done()) if cancel else None,
    )


def checkpoint_lost_with(*nodes: str) -> Record:
    racks = dict(zip(NODES, "aaabbcc", strict=True))
    return story(
        settings=event("settings", 0, racks=racks),
        before=sight(9, job(50, gang(1, 50, 45))),
        strike=strike(1, 10, *nodes),
    )


def without_a_node(caps: list[int]) -> Record:
    """The job needs the six largest nodes, and is paused for as long as n1 is away."""
    settings = event("settings", 0, caps={n: mib << 20 for n, mib in zip(NODES, caps, strict=True)})
    return story(
        resumed=90, settings=settings, paused=sight(15, PAUSED), heal=event("heal", 80, fault=1)
    )


def on_one_host(
    cores: int = 20, busy: int = 40, fewest: int = 40, says: int = 40, work: float = 100
) -> Record:
    """The job says that it waits for processors, while another computes on `busy` of 100 nodes."""
    nodes = [f"n{number}" for number in range(100)]
    plan = {"min_nodes": 6, "node_seconds": work}
    waiting = job(0, state="queued", reason=f"waiting for processors: {says} computing", plan=plan)
    others = [other_job(time, min_nodes=fewest) for time in range(2, 90, 10)]
    for line in others:
        line["reply"]["gangs"][0]["nodes"] = nodes[:busy]
    return story(
        resumed=100,
        start=event("start", 0, unix=1e9, nodes=nodes),
        settings=event("settings", 0, host_cores=cores),
        submit=request("submit", 1, reply=waiting),
        before=None,
        strike=None,
        **{f"other {number}": line for number, line in enumerate(others)},
    )


def among_mixed_nodes(says: int, runs_on: list[str] = NODES[:6]) -> Record:
    """The largest node is away. The other six may or may not hold the job, and are not all free."""
    formed, resumed = (gang(2, step, 40, resumed_at=40) | {"nodes": runs_on} for step in (40, 41))
    caps = {name: (80 if name == "n6" else 64) << 20 for name in NODES}
    waiting = job(0, state="queued", reason=f"waiting for its turn at {says} nodes")
    return story(
        resumed=100,
        settings=event("settings", 0, caps=caps),
        before=sight(9, waiting),
        strike=strike(1, 5, "n6"),
        formed=sight(99, job(50, formed)),
        first_step=sight(99.5, job(50, resumed)),
        **{f"other {number}": line for number, line in enumerate(OTHER_UNTIL_90)},
    )


def struck_among_mixed_nodes(reason: str) -> Record:
    """It loses the largest node, and is paused until that returns."""
    caps = {name: (80 if name == "n1" else 64) << 20 for name in NODES}
    return story(
        resumed=100,
        settings=event("settings", 0, caps=caps),
        paused=sight(12, job(50, state="paused", reason=reason)),
        heal=event("heal", 95, fault=1),
    )


def making_way(
    others: list[dict], reason: str = "", state: str = "paused", **changes: dict
) -> Record:
    """The job needs six of the seven nodes, and stands still from 9 s to 100 s for the others."""
    reason = reason or "it has made way for another job, and is waiting for its turn at 6 nodes"
    waiting = job(50, state=state, reason=reason)
    lines = {f"other {number}": line for number, line in enumerate(others)}
    lines |= {f"waiting {time}": sight(time, waiting) for time in range(15, 96, 10)}
    return story(resumed=100, **{"strike": None} | lines | changes)


def late_after_a_power_cut(checkpoint: int) -> Record:
    return story(
        before=sight(9, job(50, gang(1, 50, checkpoint))),
        strike=strike(1, 10, *NODES[:4], kind="power_off"),
        late=strike(2, 10, *NODES[4:], kind="return_late"),
    )


def given_notice(step: int, checkpoint: int = 40, **changes: dict) -> Record:
    """Its next gang begins at step 40."""
    before = sight(9, job(50, gang(1, step, checkpoint)))
    return story(before=before, strike=strike(1, 10, *NODES[:3], kind="notice"), **changes)


def backed_up(checkpoint: int, said: str = "") -> Record:
    """The gang was at step 30 before the backup, and has that checkpoint after it."""
    return story(
        earlier=sight(4, job(30, gang(1, 30, 20))),
        backup=event("backup", 6, began=5, said=said),
        later=sight(7, job(35, gang(1, 35, checkpoint))),
        restored=event("restored", 60, job="j", state="done", result=RESULT, sha256="abc"),
    )


def wiped_in_turn(protected: str) -> Record:
    """The job loses a checkpoint to three wipes. Before the last, some job had all its shards."""
    return story(
        before=sight(9, job(50, gang(1, 50, 45))),
        strike=strike(1, 10, "n4", "n5", kind="wipe"),
        heal=event("heal", 11, fault=1),
        protected=event("protected", 12, job=protected),
        third=strike(2, 13, "n6", kind="wipe"),
    )


def lost_while_paused(*nodes: str, step: int = 50) -> Record:
    """Its gang saves step 50 as it stops. Long after these nodes' failure, another shows that."""
    return story(
        resumed=40,
        strike=strike(1, 10, *nodes, kind="wipe"),
        heal=event("heal", 11, fault=1),
        reading=sight(30, job(50, gang(4, step, 50, resumed_at=50))),
    )


def recovered(doubts: str) -> Record:
    said = f"harrow: the ledger serves, but was salvaged: {doubts}; start the nodes that are off\n"
    return story(command=event("command", 5, verb="recover", code=1, said=said))


DOUBT = "fewer than three of the last voters' logs were read"
RECOVERY = event("recovery", 13, began=11)
OTHER_UNTIL_90 = [other_job(time) for time in range(2, 90, 10)]
NEWCOMER = [other_job(time, id="newcomer") for time in range(22, 90, 10)]
PAUSED = job(50, state="paused", reason="needs 6 nodes, but 5 are alive")
NEED = "it is being planned again, since 3 runs have left its accuracy in doubt"
WAITS_FOR_A_PLAN = job(100, reason=NEED, state="paused")
FOLLOWS = job(50, reason="it is being planned again, for the 6 nodes that are left", state="paused")
BREACHES = {
    "only_a_changed_cluster_changes_a_plan": [story(need=sight(9.5, FOLLOWS))],
    "a_job_that_needs_a_plan_is_paused": [
        story(need=sight(24, status))
        for status in (
            job(100, reason=NEED),
            job(90, reason=NEED, state="paused"),
            job(100, gang(2, 60, 40, resumed_at=40), reason=NEED, state="paused"),
        )
    ],
    "accepted_jobs_are_on_three_disks": [
        story(copies=event("copies", 1.1, job="j", key="key", holders=holders))
        for holders in (
            THREE_COPIES | {"plan": NODES[:2]},
            THREE_COPIES | {"upload": NODES[:2]},
            {"network": NODES[:3]},
            {},
        )
    ],
    "accepted_jobs_are_never_lost": [
        story(lost=request("status", 12, 404)),
        story(lost=request("list", 12, jobs=[])),
    ],
    "one_key_makes_one_job": [story(twin=request("list", 9.5, jobs=[job(50), job(0, id="k")]))],
    "answers_are_right": [
        story(result=request("result", 26, sha256="abc", error=error))
        for error in (2e-10, math.inf, math.nan)
    ]
    + [lossy(RESULT, error=2e-10), miscalculated("j", RESULT, error=2e-10)]
    + [miscalculated_and_bounded(1e11), miscalculated_and_bounded(1e6, key="key-samples")],
    "backups_hold_what_was_confirmed": [
        restored(began=5),
        restored(began=5, state="paused"),
        restored(began=5, state="cancelled"),
        restored(began=28, cancel=True, state="cancelled"),
        restored(began=5, error=2e-10),
        restored(began=5, result=ALARM),
        restored(began=28, sha256="other", result=RESULT | {"sha256": "other"}),
        restored(began=35, deleted=True, error=0),
    ],
    "backups_name_unsaved_work": [backed_up(29), backed_up(20, said="k has not saved")],
    "notice_costs_no_work": [given_notice(41), given_notice(41, checkpoint=30)],
    "commands_succeed": [
        story(command=event("command", 5, verb="restore", code=code, said="")) for code in (2, None)
    ]
    + [recovered("2 jobs are lost"), recovered(f"{DOUBT}; 2 jobs are lost")],
    "each_sample_is_right_or_says_so": [
        lossy(ALARM, error=1e-7, unmarked_error=error) for error in (2e-10, math.nan)
    ],
    "errors_are_bounded_or_measured": [
        story(done=sight(25, done(result=RESULT | {"assurance": "unchecked"}))),
        story(done=sight(25, done(result=RESULT | {"stats": {"runs": 1}}))),
        story(result=request("result", 26, sha256="abc", error=1e-11)),
        lossy(ALARM, error=1e-3),
        run_once("bounded", error=2e-11),
    ],
    "results_are_whole_and_final": [
        story(done=sight(25, done(slices_done=0))),
        story(done=sight(25, done(slices_done=2))),
        story(done=sight(25, done(result=ALARM))),
        miscalculated("another job", ALARM, error=1e-7),
        story(early=sight(23, job(60, result=RESULT))),
        story(again=sight(30, done(result=RESULT | {"exp2": 1}))),
        story(result=request("result", 26, sha256="other", error=0)),
    ],
    "progress_never_goes_back": [
        story(back=sight(12, job(49))),
        story(recovery=RECOVERY, back=sight(10.5, job(49))),
        story(recovery=RECOVERY, anew=sight(12, job(5)), back=sight(14, job(4))),
        story(back=sight(12, job(50, fraction_done=0.49))),
        story(before=sight(9, job(50, slices_done=1))),
    ],
    "no_answer_is_stale": [
        story(stale=sight(30, job(100, slices_done=1))),
        story(stale=request("result", 25.5, 409)),
        story(recovery=event("recovery", 29, began=28), stale=sight(30, job(0))),
        story(delete=request("delete", 30), stale=sight(31, done())),
    ],
    "tokens_open_only_their_own_jobs": [
        story(pry=request("pry", 5, status, token=token, foreign=foreign))
        for token, status, foreign in [
            ("valid", 200, ["j"]),
            ("valid", 401, []),
            ("revoked", 200, []),
            ("revoked", 404, []),
        ]
    ],
    "drained_nodes_are_left_alone": [story(drained=event("drained", 30, node="n3", since=15))],
    "drains_finish": [story(stuck=event("undrained", 50, node="n3", duties=["it votes"]))],
    "no_node_crashes": [story(crash=event("crash", 5, node="n3", code=-11))],
    "nodes_stop_cleanly": [
        story(stop=event("detail", 5, fault=1, exit_code=code)) for code in (-11, None)
    ],
    "no_reply_is_a_bug": [story(bug=request("status", 5, 500))],
    "memory_stays_under_the_cap": [story(memory=event("memory", 5, node="n3", peak=65, cap=64))],
    "accepted_jobs_finish": [
        story(done=None, result=None),
        story(result=None),
        story(done=sight(25, job(60, state="failed", reason="lost")), result=None),
        story(done=sight(25, job(60, state="cancelled")), result=None),
    ],
    "results_stay_until_deleted": [story(again=request("result", 60, 503))],
    "jobs_resume_within_a_minute": [
        story(resumed=70.5),
        without_a_node(caps=[64, 64, 64, 64, 64, 64, 128]),
        queued(100, [other_job(time) for time in range(2, 30, 10)]),
        # The other job could give a node back.
        queued(100, [other_job(time, min_nodes=1) for time in range(2, 90, 10)]),
        # It has run before, though nobody saw it running.
        queued(100, OTHER_UNTIL_90, before=sight(9, job(50, state="queued"))),
        among_mixed_nodes(says=7),
        among_mixed_nodes(says=6, runs_on=NODES[1:]),  # Nothing shows that the small ones would do.
        # The new gang is listed in time, but takes too long to read its checkpoint.
        story(resumed=80, formed=sight(50, job(50, gang(2, 40, 40)))),
        struck_among_mixed_nodes("waiting for its turn at 6 nodes"),
        on_one_host(busy=39),
        on_one_host(fewest=39),
        on_one_host(cores=21, says=42),
        on_one_host(says=32),
        on_one_host(work=4),
        # Later jobs pass it without end.
        queued(300, [other_job(time, id=f"k{time}") for time in range(2, 290, 10)]),
        # The other job has ended, and then a slow reply still shows its gang.
        queued(
            100,
            [
                sight(4, done(id="k", name="k"), job="k"),
                other_job(5) | {"invoked": 3},
                sight(50, job(0, state="queued")),
            ],
        ),
        making_way([]),
        making_way(OTHER_UNTIL_90, reason="waiting for its turn at 6 nodes"),
        making_way(OTHER_UNTIL_90, state="running"),
        # Both would fit, if the other gave back a node that it does not need.
        making_way([other_job(time, min_nodes=1) for time in range(2, 90, 10)]),
        # The other has ended, or is paused itself.
        making_way([*OTHER_UNTIL_90[:3], sight(30, done(id="k", name="k"), job="k")]),
        making_way(
            [*OTHER_UNTIL_90[:3]]
            + [sight(time, PAUSED | {"id": "k", "name": "k"}, job="k") for time in (30, 90)]
        ),
        # It waits for a job that is newer, and that began only after it had made way.
        making_way(NEWCOMER),
        # The same, but the newcomer is seen to run before the job is seen to have made way.
        making_way([other_job(12, id="newcomer"), *NEWCOMER]),
        # Or even before a slow reply shows the job's last step.
        making_way(
            [other_job(12, id="newcomer"), *NEWCOMER],
            last=sight(13, job(50, gang(1, 51, 40)), invoked=10),
        ),
        # It is the struck one, even if a last step is reported after the strike.
        making_way(OTHER_UNTIL_90, strike=strike(1, 10, "n2"), heal=event("heal", 11, fault=1)),
        making_way(
            OTHER_UNTIL_90,
            strike=strike(1, 10, "n2"),
            heal=event("heal", 11, fault=1),
            last=sight(12, job(50, gang(1, 51, 40))),
        ),
        # Both have had room since the node's return.
        making_way(
            [other_job(time, min_nodes=1) for time in range(2, 90, 10)],
            strike=strike(1, 10, "n6"),
            heal=event("heal", 30, fault=1),
        ),
        story(resumed=90, paused=sight(15, PAUSED)),  # Though six nodes are well.
        story(resumed=90, second=strike(2, 10, "n2")),  # Rightly stopped, but not saying so.
        story(
            resumed=200,
            second=strike(2, 10, "n2"),
            paused=sight(15, PAUSED),
            heal=event("heal", 100, fault=2),
        ),
    ],
    "only_work_since_the_checkpoint_is_redone": [
        checkpoint_lost_with("n0", "n1", "n2"),
        wiped_in_turn(protected="j"),
        lost_while_paused("n1", "n2"),
        lost_while_paused("n1", "n2", "n3", step=51),
        story(before=sight(9, job(50, gang(1, 50, 45)))),
        story(formed=sight(19, job(50, gang(2, 0, 0)))),
    ],
    "late_nodes_cost_no_checkpoint": [late_after_a_power_cut(checkpoint=45)],
    "long_jobs_take_checkpoints": [
        computing(checkpoint_every=100),
        computing(checkpoint_every=25),
        computing_beside_a_checkpoint(5),
        computing(checkpoint_every=100, steps_a_second=3),
        computing(checkpoint_every=100, strike=strike(1, -9, "n6")),
    ],
    "pauses_give_their_figures": [
        story(paused=sight(15, PAUSED | {"reason": ""})),
        story(
            resumed=50,
            second=strike(2, 10, "n2"),
            paused=sight(40, PAUSED | {"reason": "n2 broke"}),
        ),
    ],
    "jobs_are_refused_only_when_nodes_are_short": [
        story(refused=request("submit", 12, 400, job=None)),
        story(gave_up=event("library", 12, invoked=11, raised="Unavailable", complaint="")),
    ],
    "submissions_get_through": [
        turned_away(at="n0"),
        turned_away(at="n0", times=(11, 72)),
        turned_away(at="n0", served=repeat_by("another client", 12)),
    ],
    "the_cluster_repairs_itself": [story(stuck=event("unrepaired", 50, trouble="4 vote"))],
    "the_history_is_whole": [story(end=None)],
}
INNOCENT = {
    "nothing amiss": story(),
    "a list shows a job that waits for a plan": story(
        need=sight(24, {key: WAITS_FOR_A_PLAN[key] for key in LISTED_KEYS})
    ),
    "a job waits for its next plan": story(need=sight(24, WAITS_FOR_A_PLAN)),
    "a gang saves at a notice": given_notice(40, checkpoint=30),
    "a recovery without three logs is in doubt": recovered(DOUBT),
    "a node says that its grace was too short": given_notice(
        50, kept=event("detail", 11, fault=1, kept_its_disk="n1")
    ),
    "a member dies during a notice": given_notice(50, second=strike(2, 11, "n1")),
    "a gang saves for a backup": backed_up(30),
    "a backup names the job that has not saved": backed_up(20, said="j has not saved"),
    "three wipes outrun the repair of a checkpoint": wiped_in_turn(protected="k"),
    "three wipes lose a paused job's checkpoint": lost_while_paused("n1", "n2", "n3"),
    "a recovery loses progress": story(recovery=RECOVERY, anew=sight(12, job(0))),
    "only the samples that say so are wrong": lossy(ALARM, error=1e-7, unmarked_error=1e-14),
    "a restored job ends with the right answer": restored(began=5, error=1e-14),
    "a backup lacks a deleted job": restored(began=35, deleted=True),
    "three failures in two racks lose a checkpoint": checkpoint_lost_with("n1", "n2", "n3"),
    "a small bounded job misses a flipped bit": miscalculated_and_bounded(1e10),
    "a certified job runs once": run_once("certified", error=1e-14),
    "a job is paused to go wide": story(need=sight(24, WAITS_FOR_A_PLAN | {"reason": GOING_WIDE})),
    "resumed just in time": story(resumed=69.5),
    "checkpoints come a little late": computing(checkpoint_every=15),
    "a gang is behind its checkpoint": computing_beside_a_checkpoint(40),
    "a short run takes none": computing(checkpoint_every=100, steps_a_second=5),
    "a full disk takes no checkpoint": computing(100, strike=strike(1, 5, "n3", kind="fill")),
    "a job that was miscalculated says so": miscalculated("j", ALARM, error=1e-7),
    "a job that loses digits says so": lossy(ALARM, error=1e-7),
    "paused until the largest node returned": without_a_node(caps=[64, 128, 64, 64, 64, 64, 64]),
    "a first turn behind another job": queued(100, OTHER_UNTIL_90),
    "it made way for a job that had begun": making_way(OTHER_UNTIL_90),
    "it made way for an older job that it had passed": making_way(
        [
            sight(0.7, job(0, id="newcomer", name="newcomer", state="queued"), job="newcomer"),
            *NEWCOMER,
        ]
    ),
    "it made way while a node was away": making_way(
        [other_job(time, min_nodes=1) for time in range(2, 90, 10)], strike=strike(1, 10, "n6")
    ),
    "it was struck, went on, and then made way": making_way(
        OTHER_UNTIL_90,
        strike=strike(1, 10, "n2"),
        heal=event("heal", 11, fault=1),
        went_on=sight(13, job(50, gang(3, 41, 40, resumed_at=40))),
    ),
    "late nodes bring the checkpoint back": late_after_a_power_cut(checkpoint=40),
    "too large for the smaller nodes": struck_among_mixed_nodes("needs 7 nodes, but 6 are alive"),
    "a first turn on the smaller nodes": among_mixed_nodes(says=6),
    "a first turn at the processors": on_one_host(),
    "only the failed node takes no job": turned_away(at="n1"),
    "a refused client was served, and nobody asked for a minute": turned_away(
        at="n0", times=(11, 72), served=repeat_by("d", 12)
    ),
    "a submission lost the race against its twin": turned_away(
        at="n0", times=(11.05, 72), served=repeat_by("d", 11)
    ),
    "a slow reply overlaps a newer one": story(slow=sight(12, job(30), invoked=8)),
    "a deleted job is gone": story(delete=request("delete", 30), gone=request("status", 31, 404)),
    "paused until the nodes returned": story(
        resumed=150,
        second=strike(2, 10, "n2"),
        paused=sight(15, PAUSED),
        heal=event("heal", 100, fault=2),
    ),
    "three failures lose a checkpoint, and get a job refused": story(
        before=sight(9, job(50, gang(1, 50, 45))),
        more=strike(2, 10, "n2", "n3"),
        refused=request("submit", 12, 400, job=None),
    ),
}


@pytest.mark.parametrize("name", [each.__name__ for each in CHECKS])
def test_each_check_reports_its_breaches_and_no_other_does(name):
    for record in BREACHES[name]:
        assert {violation.check for violation in check(record)} == {name}


@pytest.mark.parametrize("name", INNOCENT)
def test_what_the_promises_allow_is_not_reported(name):
    assert check(INNOCENT[name]) == []


def test_the_night_excuses_no_struck_job_for_having_made_way():
    struck = {"strike": strike(1, 10, "n2"), "heal": event("heal", 11, fault=1)}
    assert list(each_struck_job_resumes(making_way(OTHER_UNTIL_90, **struck)))
    assert not list(each_struck_job_resumes(INNOCENT["it was struck, went on, and then made way"]))
    assert not list(each_struck_job_resumes(INNOCENT["it made way while a node was away"]))


@pytest.mark.parametrize("varied", [False, True])
def test_every_third_episode_that_counts_is_an_added_one(varied):
    drawn = itertools.islice(draw_episodes(1, varied), len(NEVER_LEFT_OUT), None)
    counted = itertools.islice((name for name in drawn if name not in EXTRA), 300)
    assert sum(name in ADDED for name in counted) == 100


def test_recovery_is_timed_from_the_strike():
    [recovery] = recoveries(story())
    assert (recovery.resumed_seconds, recovery.regained_seconds) == (10, 12)
    assert recovery.steps_redone == 10


def test_a_fault_log_from_another_machine_is_placed_by_its_unix_times():
    history = [event("start", 500, unix=1e9, nodes=NODES)]
    fault = {"event": "strike", "unix": 1e9 + 7, "fault": 1, "kind": "kill", "nodes": ["n1"]}
    assert Record(history, [fault]).faults[0].struck == 507


def test_any_one_of_the_65536_slices_would_show():
    problem = ring_of_slices(np.random.default_rng(0))
    pairs, weights = problem.arrays[::2], problem.arrays[1::2]
    factors = [pair * weight[:, None, None] for pair, weight in zip(pairs, weights, strict=True)]
    left, right = (
        np.array([np.linalg.multi_dot(choice) for choice in itertools.product(*half)])
        for half in (factors[:8], factors[8:])
    )
    slices = np.einsum("aij,bji->ab", left, right)
    assert slices.size == 65536
    assert problem.reference.error_of(slices.sum(), 0) < 1e-13
    assert slices.min() / slices.sum() > 1e-6


TWO_FILES = {"network": NODES[:3], "plan": NODES[:3]}


@pytest.mark.parametrize(
    ("formats_before", "holders", "is_breach"),
    [
        ([(8, 8)], TWO_FILES, False),
        ([(8, 8), (9, 8)], TWO_FILES, False),
        ([(8, 8)], TWO_FILES | {"plan": NODES[:2]}, True),
        ([(8, 8), (9, 8)], TWO_FILES | {"upload": NODES[:2]}, True),
        ([(8, 8), (9, 9)], TWO_FILES, True),
        ([(8, 8), (9, 8), (8, 9)], TWO_FILES, True),  # The first node has lost its disk.
        ([(9, 8)], TWO_FILES, True),
        ([], TWO_FILES, True),
    ],
)
def test_only_a_roll_from_format_8_accepts_a_job_with_no_upload(formats_before, holders, is_breach):
    lines = {
        f"formats {number}": event("formats", number / 10, formats={"n0": first, "n1": second})
        for number, (first, second) in enumerate(formats_before)
    }
    look = event("copies", 1.1, job="j", key="key", holders=holders, has_upload="upload" in holders)
    risen = event("formats", 0.6, formats={"n0": 9, "n1": 9})
    found = [violation.check for violation in check(story(copies=look, risen=risen, **lines))]
    assert found == ["accepted_jobs_are_on_three_disks"] * is_breach


@pytest.mark.parametrize("copies", [0, 2, 3])
def test_a_job_that_is_done_when_it_is_accepted_needs_three_copies_of_its_result(copies):
    history = [
        event("start", 0, unix=1e9, nodes=NODES),
        event("sending", 0.5, key="key"),
        request("submit", 1, reply=done()),
        event("copies", 1.1, job="j", key="key", holders={}, of_result=NODES[:copies]),
        request("result", 2, sha256="abc", error=1e-14),
        strike(1, 0.2, "n5", "n6"),
        event("end", 3),
    ]
    found = [violation.check for violation in check(Record(history, []))]
    assert found == ["accepted_jobs_are_on_three_disks"] * (copies < 3)
