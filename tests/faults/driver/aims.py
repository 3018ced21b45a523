"""When and whom to strike. Each aim waits for its moment, and returns nodes, best first.

It returns none if the moment does not come.
"""

import random
import re
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import wraps
from pathlib import Path

from ..api import needs_a_plan
from ..events import Event, Follower
from ..folders import Folders, is_an_upload, names_in
from ..host.processes import busiest_first, writes_made
from .view import View, wait_for

MOMENT_SECONDS = 8
GLANCE_SECONDS = 0.003


@dataclass
class Scene:
    view: View
    folders: Folders
    history: Path
    rng: random.Random

    def shuffled(self, nodes: list[str]) -> list[str]:
        return self.rng.sample(nodes, len(nodes))

    def running(
        self, wanted: Callable[[dict], object], seconds: float = MOMENT_SECONDS
    ) -> dict | None:
        def find() -> list[dict]:
            return [job for job in self.view.jobs("running") or [] if wanted(job)]

        jobs = wait_for(find, seconds, interval=0.05)
        return self.rng.choice(jobs) if jobs else None

    def next_event(self, wanted: Callable[[Event], bool]) -> Event | None:
        follower = Follower(self.history)
        return wait_for(
            lambda: next(filter(wanted, follower.news()), None), MOMENT_SECONDS, GLANCE_SECONDS
        )

    def first_with_new(self, look: Callable[[Path], set[str]]) -> list[str]:
        """The nodes on whose stores a name first appears that no store had."""
        stores = {node: self.folders[node] / "store" for node in self.view.well}
        known = set().union(*map(look, stores.values()))
        return wait_for(
            lambda: [node for node, store in stores.items() if look(store) - known],
            MOMENT_SECONDS,
            GLANCE_SECONDS,
        )


def anyone(scene: Scene) -> list[str]:
    return scene.shuffled(scene.view.well)


def voter(scene: Scene) -> list[str]:
    return scene.shuffled(scene.view.voters())


def leader(scene: Scene) -> list[str]:
    """Nothing public names it, but its etcd member writes to all the others and so the most."""
    members = scene.view.etcd_members()
    return [members[pid] for pid in busiest_first(members, writes_made)]


def change_of_voters(scene: Scene) -> list[str]:
    """The voters of before, as soon as some node's log speaks of a change."""
    voters = voter(scene)
    words = scene.rng.choice([b"started etcd", b"now votes", b"removing the ledger's member"])

    def mentions() -> int:
        logs = (scene.history.with_name(f"{node}.log") for node in scene.view.well)
        return sum(log.read_bytes().count(words) for log in logs)

    before = mentions()
    return voters if wait_for(lambda: mentions() > before, 2 * MOMENT_SECONDS, 0.02) else []


def allocator(scene: Scene) -> list[str]:
    """The node whose log claims the latest epoch."""
    claims = [
        (int(epoch), node)
        for node in scene.view.well
        for epoch in re.findall(
            rb"allocating, in epoch (\d+)", scene.history.with_name(f"{node}.log").read_bytes()
        )
    ]
    return [max(claims)[1]] if claims else []


def coordinator(scene: Scene) -> list[str]:
    job = scene.running(lambda job: job["coordinator"] and job["gangs"])
    return [job["coordinator"], *scene.shuffled(job["gangs"][0]["nodes"])] if job else []


def coordinator_of_a_long_job(scene: Scene) -> list[str]:
    """The job has most of its steps before it. One comes only now and then."""

    def suits(job: dict) -> bool:
        return job["name"].endswith("-longest") and 0 < job["steps_done"] < job["steps_total"] / 3

    job = scene.running(lambda job: job["coordinator"] and suits(job), seconds=90)
    return [job["coordinator"]] if job else []


def exchange(scene: Scene) -> list[str]:
    """Members of a gang that is past a checkpoint. The jobs here exchange all the time."""

    def gangs(job: dict) -> list[dict]:
        return [gang for gang in job["gangs"] if gang["checkpoint_step"] and len(gang["nodes"]) > 1]

    job = scene.running(gangs)
    return scene.shuffled(gangs(job)[0]["nodes"]) if job else []


def multiply(scene: Scene) -> list[str]:
    """Members of a gang that is in the middle of a chain of distributed multiplies."""
    return _at_work_on(scene, ("-fat", "-fat-long"))


def small_slices(scene: Scene) -> list[str]:
    """Nodes that are in the middle of a range, in a job of thousands of slices."""
    return _at_work_on(scene, ("-small-slices", "-65536-slices"))


def _at_work_on(scene: Scene, kinds: tuple[str, ...]) -> list[str]:
    def nodes(job: dict) -> list[str]:
        return [node for gang in job["gangs"] if gang["current_step"] for node in gang["nodes"]]

    job = scene.running(lambda job: job["name"].endswith(kinds) and nodes(job))
    return scene.shuffled(nodes(job)) if job else []


def second_run(scene: Scene) -> list[str]:
    """Members of a gang that checks an answer, and is past a checkpoint."""
    return _in_run(scene, 1)


def further_run(scene: Scene) -> list[str]:
    """The same, in a run that was added because the first check left a doubt."""
    return _in_run(scene, 2)


def _in_run(scene: Scene, earliest: int) -> list[str]:
    """A job of one slice has one range for each run."""

    def nodes(job: dict) -> list[str]:
        gangs = [gang for gang in job["gangs"] if gang["range"] >= earliest]
        return [node for gang in gangs if gang["checkpoint_step"] for node in gang["nodes"]]

    job = scene.running(lambda job: job["slices_total"] == 1 and nodes(job))
    return scene.shuffled(nodes(job)) if job else []


def between_runs(scene: Scene) -> list[str]:
    """The coordinator of a job near the end of its runs so far: more follow, or else a verdict."""

    def suits(job: dict) -> bool:
        doubtful = job["name"].endswith(("-doubtful", "-lossy"))
        return doubtful and job["steps_done"] > 0.95 * job["steps_total"]

    job = scene.running(lambda job: job["coordinator"] and suits(job))
    return [job["coordinator"]] if job else []


def split_gates(scene: Scene) -> list[str]:
    """Nodes that contract a circuit whose gates were split with rounding."""
    return _at_work_on(scene, ("-split",))


def falling_back(scene: Scene) -> list[str]:
    """The coordinator and the members of a job that is about to change its plan, or just has."""

    def suits(job: dict) -> bool:
        return job["name"].endswith("-falling-back") and job["fraction_done"] > 0.5

    if not (job := scene.running(lambda job: job["coordinator"] and suits(job))):
        return []
    return [job["coordinator"], *(node for gang in job["gangs"] for node in gang["nodes"])]


def needing_a_plan(scene: Scene) -> list[str]:
    """The coordinator of a job that waits for its next plan, and the holders of its upload."""

    def find() -> list[dict]:
        jobs = scene.view.jobs("paused") or []
        return [job for job in jobs if needs_a_plan(job) and job["coordinator"]]

    if not (jobs := wait_for(find, 3 * MOMENT_SECONDS, interval=0.05)):
        return []
    job = scene.rng.choice(jobs)
    blobs = {node: data / "store" / "blobs" / job["id"] for node, data in scene.folders.items()}
    holders = [
        node
        for node, folder in blobs.items()
        if any(is_an_upload(folder / name) for name in names_in(folder))
    ]
    return [job["coordinator"], *scene.shuffled(holders)]


def joined_gates(scene: Scene) -> list[str]:
    """Nodes that contract a circuit whose diagonal gates have become hyper-indices."""
    return _at_work_on(scene, ("-joined",))


def real_form(scene: Scene) -> list[str]:
    """Members of a gang that contracts a complex norm in real numbers."""
    return _at_work_on(scene, ("-norm",))


def backward_sweep(scene: Scene) -> list[str]:
    """Members of a gang that gives environments, and has a checkpoint in its backward sweep."""
    return _in_backward_sweep(scene, ("-long-environments", "-environments-of-norm"))


def snapshots_on_disk(scene: Scene) -> list[str]:
    """The same, for a job with snapshots on its members' disks. One comes only now and then."""
    return _in_backward_sweep(scene, ("-environments-on-disk-norm",), seconds=90)


def _in_backward_sweep(
    scene: Scene, kinds: tuple[str, ...], seconds: float = MOMENT_SECONDS
) -> list[str]:
    def nodes(job: dict) -> list[str]:
        if not job["name"].endswith(kinds):
            return []
        # The forward sweep is at most half of a run's steps, and there are at least two runs.
        gangs = [gang for gang in job["gangs"] if 4 * gang["checkpoint_step"] > job["steps_total"]]
        return [node for gang in gangs for node in gang["nodes"]]

    job = scene.running(nodes, seconds)
    return scene.shuffled(nodes(job)) if job else []


def sliced_environments(scene: Scene) -> list[str]:
    """Members of a gang whose range's sum has some of every environment."""
    return _at_work_on(scene, ("-sliced-environments",))


def sectors(scene: Scene) -> list[str]:
    """Members of a gang whose tensors are stored by symmetry sectors, and has a checkpoint."""

    def nodes(job: dict) -> list[str]:
        return [node for gang in job["gangs"] if gang["checkpoint_step"] for node in gang["nodes"]]

    job = scene.running(lambda job: "-symmetric-" in job["name"] and nodes(job))
    return scene.shuffled(nodes(job)) if job else []


def samples(scene: Scene) -> list[str]:
    """The coordinator and the members of a job of many samples, some of which are done."""

    def suits(job: dict) -> bool:
        return job["name"].endswith("-samples") and job["gangs"] and job["fraction_done"] > 0.1

    if not (job := scene.running(lambda job: job["coordinator"] and suits(job))):
        return []
    nodes = {job["coordinator"], *(node for gang in job["gangs"] for node in gang["nodes"])}
    return scene.shuffled(sorted(nodes))


def observables(scene: Scene) -> list[str]:
    """Members of a gang that works for a call of `expectations` or `amplitudes`."""
    return _at_work_on(scene, ("-expectations", "-amplitudes"))


def proved_run(scene: Scene) -> list[str]:
    """Members of a gang whose run is the job's only one."""
    return _at_work_on(scene, ("-proved-norm", "-proved-circuit"))


def wide_run(scene: Scene) -> list[str]:
    """Members of a gang of a job that has outgrown doubles, or is about to."""
    return _at_work_on(scene, ("-wide",))


def rows_in_parts(scene: Scene) -> list[str]:
    return _at_work_on(scene, ("-rows-in-parts",))


def eigenvalues(scene: Scene) -> list[str]:
    return _at_work_on(scene, ("-eigenvalues",))


def large_result(scene: Scene) -> list[str]:
    """The coordinator and the members of a job that has begun to store its large sums."""

    def suits(job: dict) -> bool:
        return job["name"].endswith("-large-result") and job["steps_done"] > 0

    if not (job := scene.running(lambda job: job["coordinator"] and suits(job))):
        return []
    return scene.shuffled([job["coordinator"], *(n for g in job["gangs"] for n in g["nodes"])])


def large_job(scene: Scene) -> list[str]:
    """Members of a gang that cannot do without two nodes. One comes only now and then."""
    most = len(scene.view.well) - 2
    job = scene.running(lambda job: job["gangs"] and job["plan"]["min_nodes"] > most, seconds=90)
    return scene.shuffled(job["gangs"][0]["nodes"]) if job else []


def checkpoint(scene: Scene) -> list[str]:
    """Nodes that are writing the first shards of a checkpoint."""
    return scene.first_with_new(lambda store: set(names_in(store / "shards")))


def upload(scene: Scene) -> list[str]:
    """The node that a client is submitting to."""
    event = scene.next_event(lambda event: event["event"] == "sending")
    time.sleep(scene.rng.choice([0, 0.01, 0.03, 0.2]))
    return [event["node"]] if event else []


def acceptance(scene: Scene) -> list[str]:
    """Nodes that have just stored the first copies for a job."""
    return scene.first_with_new(lambda store: set(names_in(store / "blobs")))


def holder(scene: Scene) -> list[str]:
    """Holders of a job that was accepted a moment ago."""
    event = scene.next_event(lambda event: event["event"] == "copies" and event["holders"])
    return scene.shuffled(min(event["holders"].values(), key=len)) if event else []


def result_holder(scene: Scene) -> list[str]:
    """Holders of the newest result that is a file."""

    def find() -> list[str]:
        jobs = sorted(scene.view.jobs("done") or [], key=lambda job: job["id"], reverse=True)
        holders = (scene.view.holders(job["id"]).get(job["result"]["sha256"]) for job in jobs)
        return next(filter(None, holders), [])

    return scene.shuffled(wait_for(find, MOMENT_SECONDS))


def commit(scene: Scene) -> list[str]:
    """The coordinator and a worker of a job whose ranges are being committed."""
    job = scene.running(lambda job: job["coordinator"] and job["gangs"] and job["slices_done"] > 1)
    return scene.shuffled([job["coordinator"], job["gangs"][0]["nodes"][0]]) if job else []


def large_commit(scene: Scene) -> list[str]:
    """Nodes that have just stored a sum: a job's blob beyond its leaves, plan and upload."""

    def jobs_with_sums(store: Path) -> set[str]:
        folders = (store / "blobs" / job for job in names_in(store / "blobs"))
        return {
            folder.name
            for folder in folders
            if len(names := names_in(folder)) > 2
            and sum(not is_an_upload(folder / name) for name in names) > 2
        }

    return scene.first_with_new(jobs_with_sums)


def recovery(scene: Scene) -> list[str]:
    """Members of a gang that has just been formed after a failure."""

    def gangs(job: dict) -> list[dict]:
        return [gang for gang in job["gangs"] if gang["resumed_at"] == gang["current_step"]]

    job = scene.running(gangs)
    return scene.shuffled(gangs(job)[0]["nodes"]) if job else []


Aim = Callable[[Scene], list[str]]


def patient(aim: Aim) -> Aim:
    """It waits through several moments."""
    return wraps(aim)(lambda scene: wait_for(lambda: aim(scene), 4 * MOMENT_SECONDS))


AIMS = [voter, coordinator, exchange, checkpoint, upload, acceptance, holder, commit, large_commit]
