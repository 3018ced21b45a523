"""The stories that faults come in. Each begins on a repaired cluster, and may leave faults open.

The seed fixes the episodes, their faults, aims and durations. Which node an aim finds depends on
the cluster, so a seed repeats a schedule, not an execution.
"""

import itertools
import random
import signal
import time
from collections.abc import Callable, Collection, Iterator
from functools import partial

from . import aims, faults, hangs, hostile_clients, notices, operations
from .aims import AIMS, Aim
from .driver import Driver
from .faults import Blow, Fault, Heal
from .miscalculation import miscalculating
from .slow_saves import wipes_during_a_save

FAULTS = 2 * faults.OF_PROCESSES + faults.OF_LINKS + faults.OF_DISKS
LOSSES = [faults.wipe, faults.roll_back, faults.corrupt]
# Longer than a lease, so that an idle thread has been missed.
SHORTEST_HANG_SECONDS = 12
# Time enough for a slow member to be noticed, and its gang formed anew.
THROTTLED_SECONDS = (5, 12)
# docs/failure-model.md: a job waits 35 s for the holders of its checkpoint.
LATE_SECONDS = (8, 20)
# docs/ledger.md: a ledger restarts from a copy of the whole cluster after 20 s.
WHOLE_COPY_SECONDS = (19, 26)
# Time enough for jobs of every kind to meet a slow ledger.
LEADERS_FAULT_SECONDS = 45
# The oldest threads last as long as the node, and the newest come with its roles.
THREAD_PLACES = [-1, -2, -3, -4, -5, -6, *range(10)]


def single(driver: Driver, first: Fault) -> None:
    _strike_one(driver, first, driver.rng.choice(AIMS))
    _hold(driver, [first])


def in_a_gang(driver: Driver, first: Fault) -> None:
    """The case of promise 4: one member fails, and stays so."""
    _strike_one(driver, first, aims.exchange)
    driver.hold_until_jobs_go_on()


def as_coordinator(driver: Driver, first: Fault) -> None:
    """The same, for the node that must itself be replaced before anything can be."""
    _strike_one(driver, first, aims.coordinator)
    driver.hold_until_jobs_go_on()


def as_leader(driver: Driver, first: Fault) -> None:
    """The same, for the node that every read and write of the ledger passes through."""
    _strike_one(driver, first, aims.leader)
    time.sleep(LEADERS_FAULT_SECONDS)
    driver.hold_until_jobs_go_on()


def pair(driver: Driver, first: Fault) -> None:
    """Two nodes at the same moment."""
    second = driver.rng.choice([first, driver.rng.choice(FAULTS)])
    nodes, aim = driver.choose(driver.rng.choice(AIMS))
    driver.strike(first, nodes[:1], aim, partner=nodes[2])
    driver.strike(second, nodes[1:2], aim, partner=nodes[2])
    _hold(driver, [first, second])


def during_recovery(driver: Driver, first: Fault) -> None:
    """The second strikes the new gang, or the voters while they replace one of their own."""
    second = driver.rng.choice(FAULTS)
    if driver.rng.random() < 0.6:
        _strike_one(driver, first, aims.exchange)
        _strike_one(driver, second, aims.recovery)
    else:
        number = _strike_one(driver, first, aims.voter)
        time.sleep(driver.rng.uniform(0, 12))
        nodes, aim = driver.choose(aims.voter)
        driver.heal(number)
        time.sleep(driver.rng.uniform(0, 2))
        driver.strike(second, nodes[:1], aim, partner=nodes[1])
    _hold(driver, [first, second])


def lose_two_holders(driver: Driver) -> None:
    nodes, aim = driver.choose(aims.holder)
    for node in nodes[:2]:
        driver.strike(faults.wipe, [node], aim)
    driver.hold_until_jobs_go_on()


def lose_a_rack(driver: Driver, aim: Aim) -> None:
    """The disks of the largest are lost at one moment. Without racks, that of one node is."""
    nodes, name = driver.choose(aims.patient(aim))
    rack = [node for node in nodes if driver.cluster.racks[node] == "r0"] or nodes[:1]
    for node in rack:
        driver.cluster.nodes[node].signal(signal.SIGSTOP)
    driver.strike(faults.wipe, rack, name)
    time.sleep(driver.rng.uniform(1, 15))


def lose_a_host(driver: Driver, aim: Aim) -> None:
    """Its nodes fail together, in the same way."""
    fault = driver.rng.choice(FAULTS)
    nodes, name = driver.choose(aims.patient(aim))
    hosts = driver.cluster.hosts
    host = [node for node in nodes if hosts[node] == hosts[nodes[0]]]
    driver.strike(fault, host, name, partner=next(node for node in nodes if node not in host))
    _hold(driver, [fault])


def starve_a_job(driver: Driver) -> None:
    nodes, aim = driver.choose(aims.large_job)
    for node in nodes[:2]:
        driver.strike(driver.rng.choice(faults.OF_PROCESSES), [node], aim)
    time.sleep(25)
    driver.hold_until_jobs_go_on()


def lose_two_then_two_more(driver: Driver) -> None:
    """Four of seven nodes end up gone: jobs are refused, and the larger ones must pause."""
    nodes, aim = driver.choose(aims.voter)
    for node in nodes[:2]:
        driver.strike(faults.wipe, [node], aim)
    driver.wait_for_repair()
    nodes, aim = driver.choose(aims.voter)
    for node in nodes[:2]:
        driver.strike(faults.kill, [node], aim)
    driver.hold_until_jobs_go_on()


def blackout(driver: Driver, lost_disks: int = 0, aim: Aim | None = None) -> None:
    """All nodes die at once, and return one by one."""
    nodes, name = driver.choose(aims.patient(aim) if aim else driver.rng.choice(AIMS))
    for node in driver.cluster.nodes.values():
        node.signal(signal.SIGSTOP)
    driver.strike(power_off, driver.rng.sample(nodes, len(nodes)), name)
    for node in nodes[:lost_disks]:
        driver.strike(driver.rng.choice(LOSSES), [node], name)


def blackout_twice(driver: Driver) -> None:
    """The second comes while the voters are comparing their logs, or have just begun."""
    blackout(driver)
    driver.heal_all()
    time.sleep(driver.rng.uniform(0, 4))
    driver.strike(power_off, driver.view.well, "recovery")


def restart_three_voters(driver: Driver) -> None:
    nodes, aim = driver.choose(aims.voter)
    driver.strike(power_off, nodes[:3], aim)
    time.sleep(driver.rng.uniform(0, 5))


def split_in_two(driver: Driver) -> None:
    """Each side keeps its own links. The smaller may have the quorum."""
    nodes, aim = driver.choose(driver.rng.choice([aims.voter, aims.coordinator]))
    driver.strike(faults.split, nodes[: driver.rng.choice([2, 3])], aim)
    time.sleep(driver.rng.uniform(5, 25))


def flap(driver: Driver) -> None:
    """One node fails again and again, while it catches up from the time before."""
    nodes, aim = driver.choose(driver.rng.choice([aims.voter, aims.coordinator]))
    for _ in range(4):
        fault = driver.rng.choice([*faults.OF_PROCESSES, faults.isolate, *LOSSES])
        number = driver.strike(fault, nodes[:1], aim)
        time.sleep(driver.rng.uniform(0, 3))
        driver.heal(number)
        time.sleep(driver.rng.uniform(0, 1.5))


def rot_two_ledgers(driver: Driver) -> None:
    """Nothing public shows when this is repaired, so it waits out the documented 30 s."""
    nodes, aim = driver.choose(aims.voter)
    driver.strike(faults.rot_ledger, nodes[:2], aim)
    time.sleep(40)


def power_off(blow: Blow) -> Heal:
    blow.node.cut_power()

    def heal() -> None:
        time.sleep(blow.rng.choice([0, 0, 0.3, 2]))
        blow.node.restart()

    return heal


def tempt_a_forgetful_voter(driver: Driver) -> None:
    """Three voters acknowledge writes. One forgets them, and meets the two that never had them.

    Those three are a majority. If they elect a leader, progress goes back and accepted jobs vanish.
    """
    voters, aim = driver.choose(aims.voter)
    behind, forgetful, witnesses = voters[:2], voters[2], voters[3:5]
    numbers = [driver.strike(faults.isolate, [node], aim) for node in behind]
    time.sleep(driver.rng.uniform(2.5, 4))
    driver.strike(faults.isolate, witnesses, aim)
    numbers.append(driver.strike(driver.rng.choice(LOSSES[:2]), [forgetful], aim))
    for number in numbers:
        driver.heal(number)
    time.sleep(15)


def wake_a_deposed_coordinator(driver: Driver) -> None:
    """It returns with a write in hand, just when its successor has taken the job further.

    Any later and the job has ended, which shuts it out whether or not its epoch is checked.
    """
    nodes, aim = driver.choose(aims.coordinator_of_a_long_job)
    held = {
        job["id"] for job in driver.view.jobs("running") or [] if job["coordinator"] == nodes[0]
    }
    driver.strike(driver.rng.choice([faults.cut_ledger, faults.isolate]), nodes[:1], aim)
    driver.hold_until_taken_further(held, nodes[0])


def fill_every_store(driver: Driver) -> None:
    nodes, aim = driver.choose(driver.rng.choice([aims.large_commit, aims.checkpoint]))
    driver.strike(faults.fill_store, nodes, aim)
    time.sleep(12)
    driver.hold_until_jobs_go_on()


def at_work(driver: Driver, aim: Aim) -> None:
    """Two nodes fail in turn, in one kind of job."""
    for _ in range(2):
        _strike_one(driver, driver.rng.choice(faults.OF_PROCESSES), aims.patient(aim))
    driver.hold_until_jobs_go_on()


def any_two(driver: Driver, aim: Aim) -> None:
    """Two faults of any kind at the same moment, in one kind of job."""
    struck = driver.rng.choices(FAULTS, k=2)
    nodes, name = driver.choose(aims.patient(aim))
    for fault, node in zip(struck, nodes, strict=False):
        driver.strike(fault, [node], name, partner=nodes[2])
    _hold(driver, struck)


def throttle_then_fail(driver: Driver, aim: Aim) -> None:
    """The second fault may meet unequal shares, or a range that is being run twice."""
    _strike_one(driver, faults.throttle, aims.patient(aim))
    time.sleep(driver.rng.uniform(*THROTTLED_SECONDS))
    _strike_one(driver, driver.rng.choice([*faults.OF_PROCESSES, faults.wipe]), aim)
    driver.hold_until_jobs_go_on()


def drain_then_wipe(driver: Driver, aim: Aim) -> None:
    """Half the time, another node fails while the drain is under way."""
    nodes, name = driver.choose(aim)
    driver.strike(faults.drain, nodes[:1], name)
    if driver.rng.random() < 0.5:
        number = driver.strike(driver.rng.choice(faults.OF_PROCESSES), nodes[1:2], name)
        driver.hold_until_jobs_go_on()
        driver.heal(number)
    with driver.once_safe_to_stop(nodes[0]):
        time.sleep(driver.rng.uniform(0, 3))
        driver.strike(faults.wipe, nodes[:1], name)
        driver.hold_until_jobs_go_on()


def hung(driver: Driver, fault: Fault, aim: Aim) -> None:
    """The case of promise 4 again, for a node that still looks alive."""
    _strike_one(driver, fault, aims.patient(aim))
    time.sleep(SHORTEST_HANG_SECONDS)
    driver.hold_until_jobs_go_on()
    driver.hold_until_a_job_is_accepted()


def each_thread(driver: Driver, aim: Aim) -> None:
    """Not every thread is named for what it does, so they take turns by age."""
    for place in THREAD_PLACES:
        hung(driver, hangs.hang_thread_at(place), aim)
        driver.heal_all()
        driver.wait_for_repair()


def rolling_restart(driver: Driver, first: Fault) -> None:
    """Each node in turn, with no wait for the voters to settle."""
    nodes, aim = driver.choose(aims.leader)
    for node in nodes:
        number = driver.strike(first, [node], aim)
        time.sleep(driver.rng.uniform(0, 1))
        driver.heal(number)
        time.sleep(driver.rng.uniform(0, 3))


def while_replacing_a_voter(driver: Driver, first: Fault) -> None:
    """A second voter fails just as a successor to the first joins, or is promoted."""
    _strike_one(driver, first, aims.voter)
    second = driver.rng.choice([*faults.OF_PROCESSES, faults.isolate, faults.wipe])
    _strike_one(driver, second, aims.change_of_voters)
    driver.hold_until_jobs_go_on()


def two_while_draining_a_voter(driver: Driver, first: Fault) -> None:
    """A drain is no failure, so the ledger must survive two in the middle of it."""
    nodes, aim = driver.choose(aims.voter)
    driver.strike(faults.drain, nodes[:1], aim)
    time.sleep(driver.rng.uniform(0, 2))
    number = driver.strike(first, nodes[1:3], aim)
    time.sleep(driver.rng.uniform(1, 15))
    driver.heal(number)  # The drain can be undone only once the ledger serves.


def blackout_while_replacing_a_voter(driver: Driver) -> None:
    _strike_one(driver, power_off, aims.voter)
    blackout(driver, aim=aims.change_of_voters)


def blackout_and_rotten_ledgers(driver: Driver) -> None:
    """Two voters return from a power cut with damaged databases."""
    nodes, aim = driver.choose(aims.voter)
    for node in driver.cluster.nodes.values():
        node.signal(signal.SIGSTOP)
    driver.strike(power_off, nodes, aim)
    driver.strike(faults.rot_ledger, nodes[:2], aim)
    driver.heal_all()
    driver.hold_until_jobs_go_on()


def blackout_and_old_copies(driver: Driver) -> None:
    """Two voters return from a power cut with folders out of a backup."""
    nodes, aim = driver.choose(aims.voter)
    for node in driver.cluster.nodes.values():
        node.signal(signal.SIGSTOP)
    driver.strike(power_off, nodes, aim)
    driver.strike(faults.put_back_copy, nodes[:2], aim)


def move_every_folder(driver: Driver) -> None:
    """All are copied after a power cut, which must lose nothing. Half the time, another cut comes
    before or just after the ledger has restarted from the copies."""
    blackout(driver, aim=aims.exchange)
    for node in driver.cluster.nodes.values():
        node.disk.remember()
        node.disk.put_back_copy()
    if driver.rng.random() < 0.5:
        driver.heal_all()
        time.sleep(driver.rng.uniform(*WHOLE_COPY_SECONDS))
        driver.strike(power_off, driver.view.well, "recovery")


def late_return(driver: Driver) -> None:
    """After a power cut, three members of a gang return later than the rest."""
    nodes, aim = driver.choose(aims.patient(aims.exchange))
    for node in driver.cluster.nodes.values():
        node.signal(signal.SIGSTOP)
    driver.strike(return_late, nodes[:3], aim)
    driver.heal(driver.strike(power_off, nodes[3:], aim))
    time.sleep(driver.rng.uniform(*LATE_SECONDS))


def return_late(blow: Blow) -> Heal:
    blow.node.cut_power()
    return blow.node.restart


def uneven_disks(driver: Driver) -> None:
    """Two stores are small, and jobs must find the others."""
    nodes, aim = driver.choose(driver.rng.choice([aims.exchange, aims.large_commit]))
    driver.strike(faults.shrink_store, nodes[:2], aim)
    time.sleep(15)
    driver.hold_until_jobs_go_on()


def among_hostile_clients(driver: Driver, first: Fault) -> None:
    with hostile_clients.attacking(driver.cluster.api, driver.rng):
        time.sleep(10)
        in_a_gang(driver, first)
        driver.hold_until_a_job_is_accepted()


def _strike_one(driver: Driver, fault: Fault, aim: Aim) -> int:
    nodes, name = driver.choose(aim)
    return driver.strike(fault, nodes[:1], name, partner=nodes[1])


def _hold(driver: Driver, struck: list[Fault]) -> None:
    """For a blink, for about a lease, or until the cluster has got by without the victims."""
    draw, seconds = driver.rng.random(), driver.rng.uniform(1, 10)
    if draw < 0.2:
        time.sleep(seconds / 10)
    elif draw < 0.5 or faults.damage_wire in struck:  # Damage need only be detected.
        time.sleep(seconds)
    else:
        driver.hold_until_jobs_go_on()


Episode = Callable[[Driver], None]

SPECIAL: dict[str, Episode] = {
    "lose_two_holders": lose_two_holders,
    "starve_a_job": starve_a_job,
    "lose_two_then_two_more": lose_two_then_two_more,
    "blackout": blackout,
    "blackout_and_lost_disks": partial(blackout, lost_disks=2),
    "blackout_twice": blackout_twice,
    "restart_three_voters": restart_three_voters,
    "split_in_two": split_in_two,
    "flap": flap,
    "rot_two_ledgers": rot_two_ledgers,
    "tempt_a_forgetful_voter": tempt_a_forgetful_voter,
    "wake_a_deposed_coordinator": wake_a_deposed_coordinator,
    "fill_every_store": fill_every_store,
}
STORIES: dict[str, Episode] = {
    f"{story.__name__}:{fault.__name__}": partial(story, first=fault)
    for story in (single, in_a_gang, as_coordinator, pair, during_recovery)
    for fault in FAULTS
}
HANGS: dict[str, Episode] = {
    f"{aim.__name__}:{fault.__name__}": partial(hung, fault=fault, aim=aim)
    for fault, places in [
        (hangs.hang_busiest_thread, [aims.exchange]),
        (hangs.hang_coordinator, [aims.coordinator]),
        (hangs.hang_allocator, [aims.allocator]),
        (hangs.hang_any_thread, [aims.exchange, aims.coordinator, aims.allocator, aims.leader]),
        (hangs.hang_disk, [aims.exchange, aims.holder, aims.voter, aims.leader]),
        (hangs.hang_store, [aims.coordinator, aims.holder]),
        (hangs.slow_disk, [aims.exchange, aims.holder, aims.voter, aims.leader]),
        (hangs.stop_etcd, [aims.voter, aims.leader]),
    ]
    for aim in places
}


def _aimed(*stories: tuple[Callable, list[Aim]]) -> dict[str, Episode]:
    return {
        f"{aim.__name__}:{story.__name__}": partial(story, aim=aim)
        for story, places in stories
        for aim in places
    }


AIMED = _aimed(
    (at_work, [aims.multiply, aims.small_slices]),
    (throttle_then_fail, [aims.exchange, aims.multiply, aims.small_slices]),
    (drain_then_wipe, [aims.exchange, aims.coordinator, aims.leader]),
)
LATER_RUNS = [aims.second_run, aims.further_run, aims.between_runs]
NEWER_JOBS = [aims.proved_run, aims.wide_run, aims.rows_in_parts, aims.eigenvalues]
# Most of these aim at jobs that only a varied trial has.
VARIED = _aimed(
    (at_work, [*LATER_RUNS, aims.real_form, aims.large_result]),
    (any_two, [*LATER_RUNS, aims.real_form, aims.large_result]),
    (blackout, [aims.further_run, aims.between_runs, aims.large_result]),
    (throttle_then_fail, [aims.second_run, aims.further_run]),
    (drain_then_wipe, [aims.second_run]),
    (at_work, [aims.backward_sweep, aims.sliced_environments, aims.observables]),
    (any_two, [aims.backward_sweep, aims.sliced_environments, aims.observables]),
    (blackout, [aims.backward_sweep]),
    (throttle_then_fail, [aims.backward_sweep]),
    (at_work, [aims.split_gates, aims.falling_back, aims.joined_gates]),
    (any_two, [aims.split_gates, aims.falling_back, aims.joined_gates]),
    (blackout, [aims.falling_back, aims.snapshots_on_disk]),
    (at_work, [aims.snapshots_on_disk]),
    (any_two, [aims.snapshots_on_disk]),
    *((story, [aims.sectors, aims.samples]) for story in (at_work, any_two, blackout)),
    (throttle_then_fail, [aims.sectors, aims.samples]),
    *((story, NEWER_JOBS) for story in (at_work, any_two, blackout)),
)
NEW_PLANS = _aimed(
    *(
        (story, [aims.needing_a_plan])
        for story in (
            at_work,
            any_two,
            blackout,
            lose_a_host,
            notices.notice_to_three,
            notices.notice_to_all,
            operations.backup_at,
        )
    )
)
RACKS = _aimed((lose_a_rack, [aims.exchange, aims.holder, aims.large_commit]))
MISCALCULATIONS = _aimed(
    (miscalculating, [aims.exchange, aims.sectors, aims.samples, aims.backward_sweep])
)
DRAWN = SPECIAL | STORIES | HANGS | AIMED
# These take five minutes each, so they run only when named.
SWEEPS: dict[str, Episode] = {
    f"{aim.__name__}:each_thread": partial(each_thread, aim=aim)
    for aim in (aims.exchange, aims.coordinator, aims.allocator, aims.leader)
}
# Those that showed bugs which the soak had missed: see journal/bugs/T4-what-the-soak-lacked.md.
ADDED: dict[str, Episode] = {
    f"{story.__name__}:{fault.__name__}": partial(story, first=fault)
    for story, struck in [
        (rolling_restart, [faults.kill, faults.terminate, power_off]),
        (while_replacing_a_voter, [faults.kill, faults.wipe, faults.pause]),
        (two_while_draining_a_voter, [faults.kill, faults.wipe]),
        (in_a_gang, faults.OF_LOSSY_LINKS),
        (as_coordinator, faults.OF_LOSSY_LINKS),
        (among_hostile_clients, [faults.kill, faults.pause]),
    ]
    for fault in struck
} | {
    each.__name__: each
    for each in (
        blackout_while_replacing_a_voter,
        blackout_and_rotten_ledgers,
        late_return,
        uneven_disks,
    )
}
# These run only when named, so that old seeds keep their episodes.
OF_LEADERS: dict[str, Episode] = {
    f"as_leader:{fault.__name__}": partial(as_leader, first=fault)
    for fault in (faults.damage_wire, *faults.OF_LOSSY_LINKS)
}
OPERATIONS: dict[str, Episode] = {
    f"{story.__name__}:{fault.__name__}": partial(story, first=fault)
    for story, struck in [
        (operations.preemption_stream, [operations.preempt, faults.wipe]),
        (operations.backup_and_restore, [faults.kill, faults.pause, faults.wipe]),
        (operations.rolling_upgrade, [faults.kill, faults.pause, faults.roll_back]),
    ]
    for fault in struck
}
NOTICES = _aimed(
    (notices.notice_to_three, [aims.result_holder, aims.exchange, aims.voter]),
    (notices.notice_to_all, [aims.exchange, aims.coordinator]),
)
HOSTS = _aimed((lose_a_host, [aims.exchange, aims.holder, aims.leader]))
SAVES: dict[str, Episode] = {
    "wipes_during_a_save": wipes_during_a_save,
    "backup_on_full_disks": operations.backup_on_full_disks,
}
COPIES: dict[str, Episode] = {
    "pair:put_back_copy": partial(pair, first=faults.put_back_copy),
    "blackout_and_old_copies": blackout_and_old_copies,
    "move_every_folder": move_every_folder,
}
RECOVERIES: dict[str, Episode] = {
    "recovery": operations.recovery,
    "recovery_from_a_log": partial(operations.recovery, lost=3),
    "recovery_after_full_disks": operations.recovery_after_full_disks,
    "recovery_during_an_upgrade": partial(operations.abandoned_upgrade, with_recovery=True),
    "backup_during_an_upgrade": partial(operations.abandoned_upgrade, with_recovery=False),
}
# A trial's number of faults does not count theirs, so they take the place of no other episode.
EXTRA = OPERATIONS | RACKS | MISCALCULATIONS | NOTICES | HOSTS | SAVES | RECOVERIES
EXTRA |= NEW_PLANS | COPIES
EPISODES = DRAWN | VARIED | SWEEPS | ADDED | OF_LEADERS | EXTRA
# A trial draws only a tenth of all episodes, so a varied one begins with one of each of these.
# The upgrade is last, since a cluster can have only one.
NEVER_LEFT_OUT = [
    list(NOTICES),
    list(SAVES),
    list(RECOVERIES),
    list(RACKS),
    list(MISCALCULATIONS),
    list(NEW_PLANS),
    list(COPIES),
    *(
        [name for name in VARIED | OPERATIONS if name.startswith(f"{kind}:")]
        for kind in (
            "sectors",
            "samples",
            "backup_and_restore",
            "preemption_stream",
            "rolling_upgrade",
        )
    ),
]
# For disks that forget what was not synced.
POWER_CUTS = [
    "blackout",
    "blackout_twice",
    "restart_three_voters",
    "rolling_restart:power_off",
    "blackout_while_replacing_a_voter",
    "late_return",
]


def draw_episodes(seed: int, varied: bool, added: bool = True) -> Iterator[str]:
    """Two are of `DRAWN`, or if varied one is of `VARIED`. One of `ADDED` and one extra follow."""
    drawn = _without_end(DRAWN, seed)
    turns = [_without_end(VARIED, seed) if varied else drawn, drawn]
    if added:
        extra = OPERATIONS | NOTICES | HOSTS | SAVES | RECOVERIES
        turns += [_without_end(ADDED, seed), _without_end(extra, seed)]
    rng = random.Random(seed)
    first = [rng.choice(names) for names in NEVER_LEFT_OUT] if varied and added else []
    first[:-1] = rng.sample(first[:-1], len(first[:-1]))
    return itertools.chain(first, map(next, itertools.cycle(turns)))


def draw_power_cuts(seed: int) -> Iterator[str]:
    return _without_end(POWER_CUTS, seed)


def _without_end(episodes: Collection[str], seed: int) -> Iterator[str]:
    """Each once before any comes again."""
    rng = random.Random(seed)
    return itertools.chain.from_iterable(
        rng.sample(list(episodes), len(episodes)) for _ in itertools.count()
    )
