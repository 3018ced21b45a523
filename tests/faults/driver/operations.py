"""What a batch system and an operator do to a cluster: preemption, upgrades, backups, recovery."""

import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harrow.command import find_program, flags

from ..host.cluster import VOTERS
from . import aims, faults
from .aims import Aim
from .driver import REPAIR_SECONDS, SETTLE_SECONDS, Driver, Unrepaired
from .faults import Blow, Fault, Heal
from .view import wait_for

STREAM_LENGTH = 6
# A backup waits up to 120 s for a node that serves, and as long for jobs to save.
COMMAND_SECONDS = 300
# Time enough for the archive's volumes to be written again.
FULL_SECONDS = 35
# Time enough for the cluster to count its files anew.
COUNT_SECONDS = 12
OPERATORS_DELAY_SECONDS = (3, 15)


def preempt(blow: Blow) -> Heal:
    """SIGTERM, whose notice may run out in the middle of the handover. Then the disk goes."""
    notice = blow.rng.choice([0.1, 0.5, 2, 10])
    blow.note(notice=notice)
    blow.node.terminate(notice)
    blow.node.disk.wipe()
    return blow.node.restart


def preemption_stream(driver: Driver, first: Fault) -> None:
    """One busy node after another is replaced by an empty one."""
    for _ in range(STREAM_LENGTH):
        nodes, aim = driver.choose(
            driver.rng.choice([aims.exchange, aims.coordinator, aims.leader])
        )
        driver.heal(driver.strike(first, nodes[:1], aim))
        driver.wait_for_repair()


def upgrade(blow: Blow) -> Heal:
    """It returns as the next release, which has another format. `make soak` builds that."""
    program = Path(find_program()).resolve().with_name("harrow_next")
    return _restart_as(blow, program.resolve(strict=True))


def try_upgrade(blow: Blow) -> Heal:
    """The same, in an upgrade that will be taken back, so that the cluster's format stays."""
    return upgrade(blow)


def _restart_as(blow: Blow, program: Path) -> Heal:
    blow.note(exit_code=blow.node.terminate())
    blow.node.install(program)
    return blow.node.restart


def rolling_upgrade(driver: Driver, first: Fault) -> None:
    """Host by host. Another node fails as the last one returns, when the format changes."""
    nodes, aim = driver.choose(aims.exchange)
    _one_by_one(driver, upgrade, nodes[:-1], aim)
    driver.heal(driver.strike(upgrade, nodes[-1:], aim))
    time.sleep(driver.rng.uniform(0, 2))
    driver.strike(first, nodes[:1], aim, partner=nodes[1])
    driver.hold_until_jobs_go_on()


def backup_and_restore(driver: Driver, first: Fault) -> None:
    """A node fails during each. The checker sees any job that the restore sets back or revives.

    At the trial's end, the recorder also gives the last backup to a new cluster.
    """
    shutil.rmtree(driver.backup, ignore_errors=True)
    for verb in ("backup", "restore", "backup", "restore"):
        nodes, aim = driver.choose(driver.rng.choice([aims.exchange, aims.coordinator]))
        with ThreadPoolExecutor() as pool:
            command = pool.submit(_use_the_backup, driver, verb, nodes)
            time.sleep(driver.rng.uniform(0, 0.5))
            number = driver.strike(first, nodes[:1], aim, partner=nodes[1])
        command.result()
        driver.heal(number)
        driver.wait_for_repair()


def backup_at(driver: Driver, aim: Aim) -> None:
    """The node that is aimed at is paused as the backup begins, so that the moment lasts."""
    shutil.rmtree(driver.backup, ignore_errors=True)
    nodes, name = driver.choose(aims.patient(aim))
    driver.strike(faults.pause, nodes[:1], name)
    _use_the_backup(driver, "backup", nodes[1:])


def backup_on_full_disks(driver: Driver) -> None:
    """No gang can save for it, which it must say."""
    nodes, aim = driver.choose(aims.patient(aims.exchange))
    driver.strike(faults.fill_store, nodes, aim)
    time.sleep(driver.rng.uniform(1, 3))
    shutil.rmtree(driver.backup, ignore_errors=True)
    _use_the_backup(driver, "backup", nodes)
    time.sleep(SETTLE_SECONDS)  # For clients to see which gangs are still unsaved.


def recovery(driver: Driver, lost: int = VOTERS) -> None:
    """So many voters lose their disks that only `harrow recover` brings the ledger back."""
    _wait_for_copies_off_the_voters(driver)
    nodes, aim = driver.choose(aims.voter)
    for node in nodes[:lost]:
        driver.cluster.nodes[node].signal(signal.SIGSTOP)
    number = driver.strike(destroy, nodes[:lost], aim)
    for node in nodes[:lost]:
        driver.cluster.nodes[node].restart()
    time.sleep(driver.rng.uniform(*OPERATORS_DELAY_SECONDS))
    access = flags(address=_addresses(driver, nodes), certificates=driver.cluster.certificates)
    began = time.monotonic()
    _run(driver, "recover", "--accept-the-risk", *access)
    driver.note("recovery", began=began)
    _run(driver, "recover", "--accept-the-loss", *access)
    driver.heal(number)


def destroy(blow: Blow) -> Heal:
    """A wipe that lasts until the ledger has been recovered."""
    return faults.wipe(blow)


def recovery_after_full_disks(driver: Driver) -> None:
    """For a time only the voters have room, so the archive must find its way back from them."""
    nodes, aim = driver.choose(aims.voter)
    number = driver.strike(faults.fill_store, nodes[VOTERS:], aim)
    time.sleep(FULL_SECONDS)
    driver.heal(number)
    driver.wait_for_repair()
    recovery(driver)


def abandoned_upgrade(driver: Driver, with_recovery: bool) -> None:
    """It reaches a voter and another node, which serves a backup. Then it is taken back."""
    nodes, aim = driver.choose(aims.voter)
    programs = {node: driver.cluster.nodes[node].program for node in (nodes[0], nodes[-1])}

    def go_back(blow: Blow) -> Heal:
        return _restart_as(blow, programs[blow.victim])

    _one_by_one(driver, try_upgrade, list(programs), aim)
    shutil.rmtree(driver.backup, ignore_errors=True)
    _use_the_backup(driver, "backup", nodes[-1:])
    if with_recovery:
        recovery(driver)
        driver.wait_for_repair()
    _one_by_one(driver, go_back, list(programs), aim)
    _use_the_backup(driver, "restore", nodes)


def _one_by_one(driver: Driver, fault: Fault, nodes: list[str], aim: str) -> None:
    for node in nodes:
        driver.heal(driver.strike(fault, [node], aim))
        driver.wait_for_repair()


def _wait_for_copies_off_the_voters(driver: Driver) -> None:
    """The voters may have just changed. The counts are some seconds old, so they must stay at 0."""

    def are_placed() -> bool:
        files = wait_for(driver.view.files, COUNT_SECONDS)
        return bool(files) and not (files["misplaced"] or files["under_copied"])

    def stay_placed() -> bool:
        return not wait_for(lambda: not are_placed(), COUNT_SECONDS, interval=1)

    if not wait_for(stay_placed, REPAIR_SECONDS, interval=1):
        driver.note("unrepaired", trouble=f"files are not in their places: {driver.view.files()}")
        raise Unrepaired


def _use_the_backup(driver: Driver, verb: str, nodes: list[str]) -> None:
    access = flags(
        address=_addresses(driver, nodes),
        token_file=driver.cluster.token_file,
        ca_file=driver.cluster.api.ca_file,
        patience=REPAIR_SECONDS,
    )
    began = time.monotonic()
    code, said = _run(driver, verb, str(driver.backup), *access)
    if verb == "backup" and code == 0:
        driver.note("backup", began=began, said=said)


def _addresses(driver: Driver, nodes: list[str]) -> str:
    return ",".join(driver.cluster.api.addresses[node] for node in sorted(nodes))


def _operators_program(driver: Driver) -> str:
    """The next release once every node has it, since an older `recover` refuses newer nodes."""
    programs = {node.program for node in driver.cluster.nodes.values()}
    return str(programs.pop()) if len(programs) == 1 else find_program()


def _run(driver: Driver, verb: str, *arguments: str) -> tuple[int | None, str]:
    """Its exit code, or None if it never ended, and its warnings. The checker judges those."""
    command = [_operators_program(driver), verb, *arguments]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_SECONDS)
        code, said = done.returncode, done.stderr
    except subprocess.TimeoutExpired:
        code, said = None, f"no end in {COMMAND_SECONDS} s"
    driver.note("command", verb=verb, code=code, said=said)
    return code, said
