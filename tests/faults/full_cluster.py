"""In a full cluster, one node stays half dead. This takes minutes, so it is not part of CI.

python -m tests.faults.full_cluster FOLDER [trickle]. Fails if the struck job does not go on, or if
any job but the newest is then stopped. Prints what the jobs said, and when.
"""

import subprocess
import sys
import time
from pathlib import Path

from ..support import eventually, submit
from .host.namespaces import isolated, require_isolation
from .host.network import NODE_PORT
from .standstills import products, started

WATCH_SECONDS = 120
CUT = f"tcp dport {NODE_PORT} drop"
TRICKLE = "meta length > 1400 numgen random mod 100 < 40 drop"


def half_dead_node(folder: Path, rule: str) -> None:
    with started(folder, products(12, 12, 14, count=1200), gang_size=5) as scene:
        assert scene.job.status().plan.min_nodes == 5
        options = {"gang_size": 1, "verify": False, "planning_seconds": 0.2}
        others = [submit(scene.client, products(12, 8, 7, count=2500), **options) for _ in range(2)]
        eventually(lambda: all(job.status().gangs for job in others))
        victim = max(set(scene.gangs()[0].nodes) - {scene.coordinator})
        struck_at = time.monotonic()
        scene.spoil_links_of([victim], rule)
        scene.await_a_checkpoint_without([victim])
        print(f"it had saved work without {victim} after {time.monotonic() - struck_at:.0f} s")

        older, newest = (scene.client.job(job.id) for job in others)
        said = None
        for _ in range(WATCH_SECONDS):
            time.sleep(1)
            assert "made way" not in scene.job.status().reason + older.status().reason
            if said != (said := newest.status().reason):
                print(f"after {time.monotonic() - struck_at:.0f} s, the newest says {said!r}")


if __name__ == "__main__":
    if sys.argv[-1] != "--inside":
        command = [sys.executable, "-m", "tests.faults.full_cluster", *sys.argv[1:], "--inside"]
        sys.exit(subprocess.run(isolated(command)).returncode)
    require_isolation()
    half_dead_node(Path(sys.argv[1]), TRICKLE if "trickle" in sys.argv else CUT)
