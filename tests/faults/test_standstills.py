"""A job gets past a node that is neither dead nor well. The simulator has many more such cases."""

import subprocess
import sys
from pathlib import Path

import pytest

from .host.namespaces import isolated, why_unavailable


@pytest.mark.parametrize(
    "scene",
    [
        "coordinator_drops_large_packets",
        "leader_drops_large_packets",
        "leader_sends_its_peers_no_large_packets",
        "member_trickles",
        "two_nodes_reach_only_each_other",
        "needed_disk_fills",
        "whole_network_slows",
    ],
)
def test_a_job_is_moved_off_a_half_dead_node_and_only_off_that(scene, tmp_path):
    if reason := why_unavailable():
        pytest.skip(reason)
    command = isolated([sys.executable, "-m", "tests.faults.standstills", scene, str(tmp_path)])
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
