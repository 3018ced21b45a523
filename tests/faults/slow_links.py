"""A job on links that are far too slow for it, with deep queues. No node is harmed.

Runs inside namespaces that its test has made, and prints what it saw as JSON.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np

import harrow
from bench.workloads.lattice import Lattice
from bench.workloads.peps import peps_norm

from .driver.view import wait_for
from .events import EventLog
from .host.cluster import VOTERS, Cluster
from .host.namespaces import require_isolation

NODES = 7
# Such a node has socket buffers of 16 MiB for sending, which would take its link 8 s to empty.
MEMORY_CAP = 256 << 20
LINK_BYTES_PER_SECOND = 2_000_000
# Longer than a lease, and than a voter or a member may be silent.
SLOW_SECONDS = 20


def voters_of(client: harrow.Client) -> list[str]:
    return sorted(node.id for node in client.nodes() if node.voter)


def run_job(cluster: Cluster, client: harrow.Client) -> dict:
    problem = peps_norm(Lattice("square", 12, 16), np.random.default_rng(1))
    wait_for(lambda: len(client.nodes()) == NODES and len(voters_of(client)) == VOTERS, 60)
    voters = voters_of(client)
    with cluster.network.slowed(LINK_BYTES_PER_SECOND):
        enough = cluster.network.bytes_sent() + 2 * NODES * LINK_BYTES_PER_SECOND
        job = client.submit(problem.arrays, problem.inputs, problem.output, verify=False)
        wait_for(lambda: cluster.network.bytes_sent() > enough, 120)
        time.sleep(SLOW_SECONDS)
        state = job.status().state
    result = job.result(timeout=300)
    return {
        "state_on_slow_links": state,
        "error": problem.reference.error_of(result.mantissa, result.exp2),
        "voters": [voters, voters_of(client)],
    }


def main() -> None:
    require_isolation()
    folder = Path(sys.argv[1])
    cluster = Cluster(folder, NODES * [(MEMORY_CAP, 1)], EventLog(folder / "faults.jsonl"))
    # Like Cubic, the usual default, it fills any queue. Unlike Cubic, any user may choose it.
    cluster.network.use_congestion_control("reno")
    api = cluster.api
    with cluster, harrow.connect(api.addresses.values(), api.token, ca_file=api.ca_file) as client:
        print(json.dumps(run_job(cluster, client)))


if __name__ == "__main__":
    main()
