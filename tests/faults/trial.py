"""One cluster, one recorder and one driver, inside namespaces that `soak` has made for them."""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

from .driver.driver import Driver, Unrepaired
from .driver.episodes import EPISODES, EXTRA, draw_episodes, draw_power_cuts
from .driver.view import wait_for
from .events import EventLog
from .host.cluster import MEMORY_CAP, MIXED_SIZES, Cluster
from .host.disk import Disk, ImageDisk
from .host.namespaces import require_isolation

NODES = 7
RACKS = 3  # Of a varied trial. The first has three nodes, which is more than any two failures.


@contextlib.contextmanager
def recording(cluster: Cluster, history: Path, seed: int, options: list[str]) -> Iterator[None]:
    folders = json.dumps({name: str(folder) for name, folder in cluster.folders.items()})
    command = [sys.executable, "-m", "tests.faults.recorder", history, "--seed", str(seed)]
    command += ["--address", cluster.api.addresses["n0"], "--token-file", cluster.token_file]
    command += ["--ca-file", cluster.api.ca_file, *options]
    with subprocess.Popen([*command, "--folders", folders]) as recorder:
        wait_for(lambda: history.exists() or recorder.poll() is not None, 300)
        try:
            time.sleep(1)
            yield
        finally:
            recorder.terminate()


def inject(driver: Driver, episodes: Iterable[str], seed: int, faults: int, seconds: float) -> None:
    deadline, counted = time.monotonic() + seconds, 0
    for number, name in enumerate(episodes):
        before = driver.faults
        driver.begin(name, f"{seed}.{number}")
        time.sleep(driver.rng.uniform(0, 1))
        try:
            EPISODES[name](driver)
        finally:
            driver.heal_all()
        driver.wait_for_repair()
        counted += 0 if name in EXTRA else driver.faults - before
        if (faults and counted >= faults) or time.monotonic() > deadline:
            return


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--faults", type=int, default=0)
    parser.add_argument("--seconds", type=float, default=math.inf)
    parser.add_argument("--episodes", nargs="*")
    # These switches are explained in recorder/__main__.py and soak.py.
    parser.add_argument("--with-user", dest="options", action="append_const", const="--with-user")
    parser.add_argument("--varied", dest="options", action="append_const", const="--varied")
    parser.add_argument("--long-runs", dest="options", action="append_const", const="--long-runs")
    parser.add_argument("--clients", nargs="*")
    parser.add_argument("--without-added", action="store_true")
    parser.add_argument("--power-cuts", action="store_true")
    parser.add_argument("--nodes-per-host", type=int, default=1)
    arguments = parser.parse_args()
    require_isolation()

    folder, seed = arguments.folder, arguments.seed
    options = arguments.options or []
    options += ["--clients", *arguments.clients] if arguments.clients else []
    varied = "--varied" in options
    if "proofs" in (arguments.clients or ()):  # On such small nodes no circuit's proof would pay.
        os.environ["HARROW_TEST_EAGER_PROOFS"] = "1"
    sizes = MIXED_SIZES if varied else NODES * [(MEMORY_CAP, 1)]
    episodes, disk_type = draw_episodes(seed, varied, not arguments.without_added), Disk
    if arguments.power_cuts:
        episodes, disk_type = draw_power_cuts(seed), ImageDisk
    episodes = arguments.episodes or episodes
    history = folder / "history.jsonl"
    log = EventLog(folder / "faults.jsonl", seed=seed, cores=len(os.sched_getaffinity(0)))
    with (
        Cluster(folder, sizes, log, disk_type, arguments.nodes_per_host, RACKS * varied) as cluster,
        contextlib.suppress(Unrepaired),
    ):
        driver = Driver(cluster, log, history)
        driver.wait_for_repair()
        for node in cluster.nodes.values():
            node.disk.remember()
        with recording(cluster, history, seed, [*options, "--backup", str(driver.backup)]):
            inject(driver, episodes, seed, arguments.faults, arguments.seconds)


if __name__ == "__main__":
    main()
