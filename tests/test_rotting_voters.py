"""Damage to a running voter's files, which etcd itself would meet only after a power cut."""

from pathlib import Path

import numpy as np

import harrow

from .support import PATIENCE_SECONDS, eventually, request
from .test_care import restart
from .test_destroying_last import stop


def spoil_log(ledger: Path, damage: bytes, back: int) -> None:
    with min(ledger.glob("member/**/*.wal")).open("r+b") as log:
        log.seek(log.read(1 << 20).index(b"ledger/format") - back)
        log.write(damage)


def test_voters_whose_files_have_rotted_are_replaced_before_the_next_power_cut():
    with harrow.LocalCluster(nodes=5, memory="64MiB") as cluster:
        job = cluster.client().submit([np.arange(4.0)] * 2, ["i", "i"], "")
        assert job.result(PATIENCE_SECONDS).value == 14
        nodes = cluster.layout["nodes"]
        ledgers = [Path(node["data"], "ledger") for node in nodes]

        def members() -> set[int]:
            listed = request(cluster, "GET", "/v1/nodes").json().get("nodes", [])
            return {node["etcd_pid"] for node in listed if node["voter"]}

        first = members()
        for ledger in ledgers[:3]:
            spoil_log(ledger, b"m", 0)
        spoil_log(ledgers[3], bytes(512), 256)
        (ledgers[4] / "member" / "era").write_bytes(b"rot")
        eventually(lambda: len(members() - first) == 5)

        stop(cluster)
        for node in nodes:
            restart(node)
        assert cluster.client().job(job.id).result(PATIENCE_SECONDS).value == 14
