"""What a batch system and an operator do to a cluster: preemption, upgrades and backups."""

import shutil
import subprocess
import time
from pathlib import Path

from harrow.command import find_program, flags

from . import aims
from .driver import REPAIR_SECONDS, Driver
from .faults import Blow, Fault, Heal

STREAM_LENGTH = 6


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
    blow.note(exit_code=blow.node.terminate())
    blow.node.install(Path(find_program()).resolve().with_name("harrow_next").resolve(strict=True))
    return blow.node.restart


def rolling_upgrade(driver: Driver, first: Fault) -> None:
    """Host by host. Another node fails as the last one returns, when the format changes."""
    nodes, aim = driver.choose(aims.exchange)
    for node in nodes[:-1]:
        driver.heal(driver.strike(upgrade, [node], aim))
        driver.wait_for_repair()
    driver.heal(driver.strike(upgrade, nodes[-1:], aim))
    time.sleep(driver.rng.uniform(0, 2))
    driver.strike(first, nodes[:1], aim, partner=nodes[1])
    driver.hold_until_jobs_go_on()


def backup_and_restore(driver: Driver, first: Fault) -> None:
    """A node fails during each. The checker sees any job that the restore sets back or revives.

    At the trial's end, the recorder also gives the last backup to a new cluster.
    """
    api = driver.cluster.api
    access = flags(
        address=",".join(api.addresses.values()),
        token_file=driver.cluster.token_file,
        ca_file=api.ca_file,
        patience=REPAIR_SECONDS,
    )
    shutil.rmtree(driver.backup, ignore_errors=True)
    for verb in ("backup", "restore", "backup", "restore"):
        nodes, aim = driver.choose(driver.rng.choice([aims.exchange, aims.coordinator]))
        began = time.monotonic()
        with subprocess.Popen([find_program(), verb, driver.backup, *access]) as command:
            time.sleep(driver.rng.uniform(0, 0.5))
            number = driver.strike(first, nodes[:1], aim, partner=nodes[1])
        assert command.returncode == 0, f"the {verb} has failed"
        if verb == "backup":
            driver.note_backup(began)
        driver.heal(number)
        driver.wait_for_repair()
