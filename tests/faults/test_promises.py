"""A short fixed set of faults under load. `make soak` runs the long one."""

from concurrent.futures import ThreadPoolExecutor
from subprocess import CalledProcessError

import pytest

from .checker import check
from .host.namespaces import why_packets_cannot_be_damaged, why_unavailable
from .soak import CORES, CORES_PER_TRIAL, run_trial

# By name: the seed, and the episodes. Each has a cluster to itself, and all run side by side.
# A small machine runs only as many as it has cores for, so the first is the broadest.
TRIALS = {
    "a_little_of_everything": (
        1,
        ["in_a_gang:kill", "pair:isolate", "lose_two_holders", "blackout"],
    ),
    "voters_that_forget": (
        2,
        ["tempt_a_forgetful_voter", "blackout_and_lost_disks", "pair:roll_back"],
    ),
    "silent_nodes": (
        3,
        ["in_a_gang:pause", "in_a_gang:vanish", "during_recovery:pause", "pair:pause"],
    ),
    "bad_links": (
        4,
        ["in_a_gang:cut_link", "in_a_gang:one_way", "in_a_gang:damage_wire", "pair:damage_wire"],
    ),
    "half_cut_off": (
        5,
        ["in_a_gang:cut_ledger", "in_a_gang:cut_all_but_ledger", "single:one_way_calls"],
    ),
    "bad_disks": (6, ["in_a_gang:rot", "pair:corrupt", "in_a_gang:fill", "during_recovery:wipe"]),
    "too_few_nodes": (7, ["starve_a_job", "lose_two_then_two_more"]),
    "too_little_disk": (8, ["fill_every_store", "pair:fill", "during_recovery:kill"]),
}
CHOSEN = list(TRIALS)[: max(1, len(CORES) // CORES_PER_TRIAL)]


@pytest.fixture(scope="module")
def trials(request, tmp_path_factory):
    if reason := why_unavailable():
        pytest.skip(reason)
    out = tmp_path_factory.mktemp("faults")
    selected = {
        item.callspec.params["name"]
        for item in request.session.items
        if item.module is request.module
    }

    def run(name):
        seed, episodes = TRIALS[name]
        folder = out / name
        try:
            return folder, run_trial(folder, seed, CHOSEN.index(name), "--episodes", *episodes)
        except CalledProcessError:
            # An episode may draw this fault without naming it.
            reason = why_packets_cannot_be_damaged()
            if reason and '"kind": "damage_wire"' in (folder / "faults.jsonl").read_text():
                pytest.skip(reason)
            raise

    with ThreadPoolExecutor(len(CHOSEN)) as pool:
        yield {name: pool.submit(run, name) for name in CHOSEN if name in selected}


@pytest.mark.parametrize("name", TRIALS)
def test_every_promise_is_kept(trials, name):
    if name not in CHOSEN:
        pytest.skip(f"{len(CORES)} cores are enough for only {len(CHOSEN)} of these trials")
    folder, record = trials[name].result()
    found = [f"{violation.check}: {violation.sentence}" for violation in check(record)]
    assert not found, "\n".join([*found[:20], f"The records are in {folder}"])
