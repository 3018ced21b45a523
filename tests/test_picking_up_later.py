"""Names and ids still give their calls' answers after a recovery, a backup and a restore."""

import harrow

from . import calls
from .support import eventually, run_command
from .test_archive import recover
from .test_backup import succeed
from .test_care import restart
from .test_destroying_last import stop


def test_every_kind_of_call_is_picked_up_in_the_next_cluster(tmp_path):
    kinds, answers = list(calls.CALLS), {}
    with harrow.LocalCluster(nodes=7, memory="64MiB") as first:
        client, nodes = first.client(), first.layout["nodes"]
        for kind in kinds[::2]:
            answers[kind] = calls.make(client, kind, kind)
        dead = next(node.id for node in client.nodes() if node.voter)
        stop(first)
        for node in nodes:
            if node["id"] != dead:
                restart(node)
        eventually(
            lambda: "6 nodes answer" in run_command("recover", "--dir", first.directory).stdout
        )
        recover(first).check_returncode()
        for kind in kinds[1::2]:
            answers[kind] = calls.make(client, kind, kind)
        assert not client.jobs()[-1].id.startswith("j2")
        succeed("backup", tmp_path, first)
    with harrow.LocalCluster(nodes=5, memory="64MiB") as second:
        succeed("restore", tmp_path, second)
        for kind in kinds:
            calls.assert_picked_up(second, kind, kind, answers[kind])
