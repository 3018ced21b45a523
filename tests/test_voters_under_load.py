"""Rolling restarts, and drains during which two nodes die, while clients keep the cluster busy.

After each, the ledger must serve without the operator, and every job and result must be there.
The tests make one round of each kind. For more:

    python -m tests.test_voters_under_load --restarts 50 --drains 50
"""

import argparse
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import harrow

from .support import PATIENCE_SECONDS, assert_right, eventually, request, strip, submit

VECTOR = np.arange(1.0, 301.0)  # Its outer product is too large for the ledger.
# What the membership manager logs at each step of a drain.
STEPS = ["as a learner", "now votes", "removing the ledger's member"]


class Trial:
    def __init__(self, cluster: harrow.LocalCluster, seed: int):
        self.cluster = cluster
        self.client = cluster.client(patience=PATIENCE_SECONDS)
        self.random = random.Random(seed)
        self.nodes = {node["id"]: node for node in cluster.layout["nodes"]}
        self.pids = {node.id: node.pid for node in self.client.nodes()}
        self.children: dict[str, subprocess.Popen] = {}
        self.accepted: list = []  # Each job's id, and the check of its result.
        self.checked = 0
        self.clients: list[Future] = []

    def accept(self, client: harrow.Client, kind: str) -> None:
        """Runs a job. It is noted as soon as it is accepted."""
        if kind == "gang":
            problem = strip(5, 10)
            job = submit(client, problem, gang_size=2, planning_seconds=0.1)

            def check(result):
                assert_right(problem, result)
        else:
            vector = VECTOR[: 300 if kind == "stored" else 3] + len(self.accepted)
            job = client.submit([vector, vector], ["a", "b"], "ab")

            def check(result):
                np.testing.assert_array_equal(result.value, np.outer(vector, vector))

        self.accepted.append((job.id, check))
        check(job.result(PATIENCE_SECONDS, progress=False))

    @contextmanager
    def load(self):
        finished = threading.Event()

        def keep_submitting(kind: str) -> None:
            with self.cluster.client(patience=PATIENCE_SECONDS) as client:
                while not finished.wait(0.3):
                    self.accept(client, kind)

        with ThreadPoolExecutor() as pool:
            self.clients = [
                pool.submit(keep_submitting, kind) for kind in ("gang", "stored", "tiny")
            ]
            try:
                yield
            finally:
                finished.set()
            for client in self.clients:
                client.result()

    def check_jobs(self, first: int) -> None:
        accepted = list(self.accepted)
        for job, check in accepted[first:]:
            check(self.client.job(job).result(PATIENCE_SECONDS, progress=False))
        self.checked = len(accepted)

    def stop(self, names: list[str], number: int) -> None:
        for name in names:
            (os.killpg if number == signal.SIGKILL else os.kill)(self.pids[name], number)
        for name in names:
            if child := self.children.pop(name, None):
                child.wait(PATIENCE_SECONDS)
            eventually(lambda name=name: has_ended(self.pids[name]))

    def start(self, name: str) -> None:
        self.children[name] = subprocess.Popen(self.nodes[name]["command"], process_group=0)
        self.pids[name] = self.children[name].pid

    def live_nodes(self) -> list[harrow.Node]:
        return [n for n in self.client.nodes() if n.alive and n.pid == self.pids[n.id]]

    def voters(self, without: list[str]) -> list[str]:
        """Waits until all other nodes are alive, and five of them vote."""

        def five():
            live = [node for node in self.live_nodes() if node.id not in without]
            voters = [node.id for node in live if node.voter and not node.draining]
            return len(live) == len(self.nodes) - len(without) and len(voters) == 5 and voters

        return eventually(five)

    def restart_each_node(self) -> None:
        """As an operator would: on to the next as soon as one is back, not once it votes."""
        number = self.random.choice([signal.SIGTERM, signal.SIGKILL])
        for name in self.random.sample(list(self.nodes), len(self.nodes)):
            self.stop([name], number)
            self.start(name)
            eventually(lambda name=name: any(node.id == name for node in self.live_nodes()))

    def drain_and_kill_two(self, step: str) -> None:
        voters = self.voters(without=[])
        drained = self.random.choice(voters)
        victims = self.random.sample(voters, 2)
        logs = [Path(node["log"]) for node in self.nodes.values()]
        files = [log.open() for log in logs]
        for file in files:
            file.seek(0, os.SEEK_END)
        eventually(lambda: request(self.cluster, "POST", f"/v1/nodes/{drained}/drain").is_success)
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not any(step in file.read() for file in files):
            assert time.monotonic() < deadline, f'no node has logged "{step}"'
            time.sleep(0.001)
        time.sleep(self.random.choice([0, 0, 0.003, 0.01, 0.1]))
        self.stop(victims, signal.SIGKILL)
        for file in files:
            file.close()

        self.accept(self.client, "tiny")
        self.voters(without=victims)
        for name in victims:
            self.start(name)
        self.voters(without=[])
        eventually(lambda: request(self.cluster, "DELETE", f"/v1/nodes/{drained}/drain").is_success)

    def end_round(self) -> None:
        for client in self.clients:
            if client.done():
                client.result()
        self.voters(without=[])
        self.accept(self.client, "tiny")
        self.check_jobs(self.checked)


def has_ended(pid: int) -> bool:
    try:
        return (
            not any(Path(f"/proc/{pid}/fd").iterdir()) and len(os.listdir(f"/proc/{pid}/task")) < 2
        )
    except OSError:
        return True


@contextmanager
def busy_cluster(nodes: int, seed: int, directory: Path | None = None):
    options = {"memory": "64MiB", "threads": 1, "directory": directory}
    with harrow.LocalCluster(nodes=nodes, **options) as cluster:
        trial = Trial(cluster, seed)
        with trial.load():
            trial.end_round()
            yield trial
        trial.check_jobs(0)


def test_a_rolling_restart_loses_nothing_and_ends_with_five_voters():
    with busy_cluster(nodes=7, seed=0) as trial:
        trial.restart_each_node()
        trial.end_round()


def test_two_voters_may_die_just_as_a_drained_one_is_removed():
    with busy_cluster(nodes=8, seed=0) as trial:
        trial.drain_and_kill_two(STEPS[-1])
        trial.end_round()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--restarts", type=int, default=0, help="rolling restarts of all nodes")
    parser.add_argument("--drains", type=int, default=0, help="drains with two kills each")
    parser.add_argument("--nodes", type=int, default=8, help="a drain needs eight")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--dir", type=Path, help="for the nodes' disks and logs")
    options = parser.parse_args()
    with busy_cluster(options.nodes, options.seed, options.dir) as trial:
        rounds = options.restarts * ["restart"] + options.drains * ["drain"]
        trial.random.shuffle(rounds)
        for number, kind in enumerate(rounds, start=1):
            began = time.monotonic()
            if kind == "restart":
                trial.restart_each_node()
            else:
                trial.drain_and_kill_two(trial.random.choice(STEPS))
            trial.end_round()
            seconds = time.monotonic() - began
            print(f"round {number}, a {kind}: {seconds:.0f} s, {trial.checked} jobs", flush=True)
    print(f"all {len(trial.accepted)} jobs have their right results")


if __name__ == "__main__":
    main()
