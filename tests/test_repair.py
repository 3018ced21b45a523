"""The repair of many files, on real processes.

`python -m tests.test_repair 5000` times it at that size.
"""

import base64
import collections
import ctypes
import itertools
import os
import shutil
import ssl
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import numpy as np

import harrow

from .support import PATIENCE_SECONDS, eventually, request
from .test_care import kill
from .test_joining_and_draining import join


def vector(i: int) -> np.ndarray:
    return np.arange(1.0, 21.0) + i  # Its outer product takes 3 KiB, and so is a file.


def store_result(client: harrow.Client, i: int) -> harrow.Job:
    job = client.submit([vector(i), vector(i)], ["a", "b"], "ab", verify=False)
    job.wait(PATIENCE_SECONDS)
    return job


def check_results(jobs: list[harrow.Job]) -> None:
    for i, job in enumerate(jobs):
        value = job.result(PATIENCE_SECONDS).value
        np.testing.assert_array_equal(value, np.outer(vector(i), vector(i)))


def clone_results(cluster: harrow.LocalCluster, jobs: list[harrow.Job], times: int) -> list[str]:
    """Stores each result again under new names, on its holders and in the ledger, far sooner than
    so many jobs could run. Returns those names."""
    voter = cluster.layout["nodes"][0]
    member = next(Path(voter["data"]).rglob("cert.pem")).parent
    tls = ssl.create_default_context(cafile=member / "trusted-ca.pem")
    tls.load_cert_chain(member / "cert.pem", member / "key.pem")
    ip, port = voter["address"].split(":")

    xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    xxh3.argtypes, xxh3.restype = [ctypes.c_char_p, *2 * [ctypes.c_uint64]], ctypes.c_uint64

    def entry(name: str, record: bytes = b"") -> dict[str, str]:
        """With the checksum that ends each of the ledger's values."""
        key = f"jobs/blob/{name}/result".encode()
        value = record + xxh3(record, len(record), xxh3(key, len(key), 0)).to_bytes(8, "little")
        return {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}

    names = []
    url = f"https://{ip}:{int(port) + 1000}/v3/kv"
    with httpx.Client(base_url=url, verify=tls, trust_env=False, timeout=60) as etcd:
        for job in jobs:
            clones = [f"{job.id}-{i}" for i in range(times)]
            for file in cluster.directory.glob(f"nodes/*/data/store/blobs/{job.id}/*"):
                for clone in clones:
                    shutil.copytree(file.parent, file.parent.with_name(clone))
            (found,) = etcd.post("range", json={"key": entry(job.id)["key"]}).json()["kvs"]
            record = base64.b64decode(found["value"])[:-8]
            puts = [{"requestPut": entry(clone, record)} for clone in clones]
            etcd.post("txn", json={"success": puts}).raise_for_status()
            names += clones
    return names


def lose_nodes(files: int, further_losses: int, gap_seconds: float) -> None:
    """One node of ten is lost with so many files, and then one is drained. After that others are
    lost without waiting for any repair. Each is replaced at once."""
    with harrow.LocalCluster(10, "64MiB") as cluster, ThreadPoolExecutor(6) as pool:
        client, homes = cluster.client(), cluster.directory / "nodes"
        host, numbers = client.nodes()[0].host, itertools.count(1)
        victims = [node.id for node in client.nodes() if not node.voter]
        jobs = list(pool.map(lambda i: store_result(client, i), range(40)))
        names = {job.id for job in jobs}

        def held_by(node: str) -> list[str]:
            return [
                name
                for blobs in homes.glob(f"{node}/data/store/blobs")
                for name in names.intersection(os.listdir(blobs))
                if os.listdir(f"{blobs}/{name}")
            ]

        def is_repaired() -> bool:
            copies = collections.Counter(held_by("*"))
            return all(copies[name] >= 3 for name in names)

        def recorded_moves() -> int:
            time.sleep(0.2)  # The nodes need the processors.
            return sum(log.read_text().count("result is now held") for log in homes.glob("n?/log"))

        def replace_next() -> None:
            home, number = homes / victims.pop(0), next(numbers)
            kill({"pid_file": home / "pid"})
            (home / "data").rename(home / "lost")
            victims.append(f"new{number}")
            join(cluster, victims[-1], host, number)

        def time_moves(what: str, cause: Callable[[], object]) -> None:
            count, before, began = len(held_by(victims[0])), recorded_moves(), time.monotonic()
            cause()
            eventually(lambda: recorded_moves() - before >= count)
            print(f"{what}: {count} files in {time.monotonic() - began:.1f} s")

        for job in jobs:  # Until its inputs are collected.
            pattern = f"*/data/store/blobs/{job.id}/*"
            eventually(lambda pattern=pattern: len({f.name for f in homes.glob(pattern)}) == 1)
        victims.sort(key=lambda node: -len(held_by(node)))
        names.update(clone_results(cluster, jobs, files // len(held_by(victims[0]))))

        time_moves("a loss", replace_next)
        assert is_repaired()
        time_moves("a drain", lambda: request(cluster, "POST", f"/v1/nodes/{victims[0]}/drain"))
        replace_next()
        assert is_repaired()

        for _ in range(further_losses):
            replace_next()
            time.sleep(gap_seconds)
        eventually(is_repaired)
        check_results(jobs)
        print(f"all {len(names)} are there after {further_losses} losses, {gap_seconds} s apart")


def test_all_results_of_a_lost_node_are_copied_anew_and_outlive_two_more_losses():
    lose_nodes(files=300, further_losses=2, gap_seconds=0)


if __name__ == "__main__":
    lose_nodes(int(sys.argv[1]), further_losses=5, gap_seconds=10)
