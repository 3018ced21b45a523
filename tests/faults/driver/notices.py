"""Many nodes get SIGTERM at once, as when a cloud takes them back or an operator stops them all."""

import time
from concurrent.futures import ThreadPoolExecutor

from . import aims
from .aims import Aim
from .driver import Driver
from .faults import Blow, Heal

# docs/operations.md: it could not hand everything over, so its disk must be kept.
NOT_HANDED_OVER = 3
SECONDS_BETWEEN_SIGNALS = [0, 0.05, 0.3]


def notice(blow: Blow) -> Heal:
    """`_tell` sends the signals, which must not wait for each other."""
    return blow.node.restart


def notice_to_three(driver: Driver, aim: Aim) -> None:
    """Fewer than five stay. Each that says it has handed everything over loses its disk."""
    nodes, name = driver.choose(aims.patient(aim))
    number = driver.strike(notice, nodes[:3], name)
    for node, code in _tell(driver, nodes[:3]).items():
        if code == NOT_HANDED_OVER:
            driver.note("detail", fault=number, kept_its_disk=node)
        else:
            driver.note("detail", fault=number, exit_code=code)
        if code == 0:
            driver.cluster.nodes[node].disk.wipe()


def notice_to_all(driver: Driver, aim: Aim) -> None:
    """The nodes that are aimed at hear of it last."""
    nodes, name = driver.choose(aims.patient(aim))
    number = driver.strike(notice, nodes, name)
    for code in _tell(driver, nodes[::-1]).values():
        driver.note("detail", fault=number, exit_code=code)


def _tell(driver: Driver, nodes: list[str]) -> dict[str, int | None]:
    """Returns their exit codes."""
    gap, exits = driver.rng.choice(SECONDS_BETWEEN_SIGNALS), {}
    with ThreadPoolExecutor(len(nodes)) as pool:
        for node in nodes:
            exits[node] = pool.submit(driver.cluster.nodes[node].terminate)
            time.sleep(gap)
    return {node: code.result() for node, code in exits.items()}
