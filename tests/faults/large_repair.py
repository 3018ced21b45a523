"""Times the repair of a paused job's checkpoint of 1 GiB, on links of 30 MB/s each way.

python -m tests.faults.large_repair. It depends on the host's speed, so it is not part of CI.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import harrow

from ..support import strip, submit
from .driver.view import wait_for
from .events import EventLog
from .host.cluster import Cluster
from .host.namespaces import isolated, require_isolation, run

NODES = 8
MEMORY_CAP = 176 << 20
LINK_BYTES_PER_SECOND = 30_000_000


def time_a_repair(cluster: Cluster, client: harrow.Client, folder: Path) -> None:
    def is_protected() -> bool:
        return any("is protected again" in log.read_text() for log in folder.glob("n?.log"))

    wait_for(lambda: len(client.nodes()) == NODES, 60)
    job = submit(client, strip(12, 20), gang_size=NODES, verify=False, planning_seconds=0.5)
    assert job.status().plan.min_nodes == NODES, job.status().plan
    wait_for(lambda: any(gang.checkpoint_step > 120 for gang in job.status().gangs), 600)
    victim = cluster.nodes[f"n{NODES - 1}"]
    victim.kill()
    struck_at = time.monotonic()
    for node in cluster.nodes:
        shaping = f"rate {LINK_BYTES_PER_SECOND}bps burst 128kb limit 1mb".split()
        run("tc", "qdisc", "add", "dev", f"to-{node}", "root", "tbf", *shaping)
        run("tc", "-netns", node, "qdisc", "add", "dev", "eth0", "root", "tbf", *shaping)
    assert wait_for(is_protected, 600)
    took = time.monotonic() - struck_at
    for checkpoint in victim.disk.data.glob("store/shards/*"):
        held = sum(file.stat().st_size for file in checkpoint.iterdir())
        print(f"the lost node held {held >> 20} MiB of {checkpoint.name}")
    print(f"protected again after {took:.0f} s")
    assert all(node.peak_bytes <= MEMORY_CAP for node in cluster.nodes.values())


def main(folder: Path) -> None:
    require_isolation()
    cluster = Cluster(folder, NODES * [(MEMORY_CAP, 1)], EventLog(folder / "faults.jsonl"))
    api = cluster.api
    with cluster, harrow.connect(api.addresses.values(), api.token, ca_file=api.ca_file) as client:
        time_a_repair(cluster, client, folder)


if __name__ == "__main__":
    if sys.argv[1:]:
        main(Path(sys.argv[1]))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            command = [sys.executable, "-m", "tests.faults.large_repair", scratch]
            subprocess.run(isolated(command), check=True)
