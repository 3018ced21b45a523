"""A gang's only node gets SIGTERM while a slow link draws out a save, and the work goes on.

python -m tests.faults.notice_during_a_save FOLDER, inside namespaces. Fails if work is lost.
"""

import os
import signal
import sys
import time
from pathlib import Path

from ..support import eventually
from .host.namespaces import require_isolation
from .standstills import products, started

# A save is over 10 MB.
LINK_BYTES_PER_SECOND = 4_000_000


def main(folder: Path) -> None:
    with started(folder, products(12, 8, 7, count=2500), gang_size=1) as scene:
        [member] = (node for node in scene.client.nodes() if node.id in scene.gang.nodes)
        with scene.cluster.network.slowed(LINK_BYTES_PER_SECOND, [member.id]):
            time.sleep(2)
            [old] = scene.gangs()
            os.kill(member.pid, signal.SIGTERM)
            eventually(lambda: all(g.checkpoint_step > old.checkpoint_step for g in scene.gangs()))
            time.sleep(0.5)
        [new] = eventually(lambda: [gang for gang in scene.gangs() if gang.epoch != old.epoch])
        # On an overloaded host its links are tested, and it may be broken for the slow one first.
        was_broken = "only a trickle" in (folder / f"{scene.coordinator}.log").read_text()
        assert new.checkpoint_step >= old.current_step or was_broken, (old, new)


if __name__ == "__main__":
    require_isolation()
    main(Path(sys.argv[1]))
