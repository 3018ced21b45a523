"""A gang's only node gets SIGTERM while a slow link draws out a save, and the work goes on.

python -m tests.faults.notice_during_a_save FOLDER, inside namespaces. Fails if work is lost.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..support import PATIENCE_SECONDS, eventually
from .host import cluster
from .host.namespaces import require_isolation
from .standstills import products, started

# A save is over 10 MB.
LINK_BYTES_PER_SECOND = 4_000_000
NOT_SET_UP = 77


def main(folder: Path) -> None:
    cluster.GRACE_SECONDS = PATIENCE_SECONDS
    problem = products(12, 8, 7, count=2500)
    with started(folder, problem, gang_size=1) as scene, ThreadPoolExecutor() as pool:
        [member] = scene.gang.nodes
        with scene.cluster.network.slowed(LINK_BYTES_PER_SECOND, [member]):
            time.sleep(2)
            [old] = scene.gangs()
            exit_code = pool.submit(scene.cluster.nodes[member].terminate, PATIENCE_SECONDS)
            eventually(lambda: all(g.checkpoint_step > old.checkpoint_step for g in scene.gangs()))
            time.sleep(0.5)
        [new] = eventually(lambda: [gang for gang in scene.gangs() if gang.epoch != old.epoch])
        # On an overloaded host its links are tested, and it may be broken for the slow one first.
        if "only a trickle" in (folder / f"{scene.coordinator}.log").read_text():
            sys.exit(NOT_SET_UP)
        assert new.checkpoint_step >= old.current_step, (old, new)
        assert exit_code.result() == 0


if __name__ == "__main__":
    require_isolation()
    main(Path(sys.argv[1]))
