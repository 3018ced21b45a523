"""Records a backup of unchecked real forms: `python -m tests.releases.record_leaks leaks-7.tar.xz`.

Run it with the client and the program of format 7, whose form of the first loses digits.
"""

import sys
import tarfile
import tempfile
from pathlib import Path

import harrow
from harrow import command

from ..long_networks import LongState
from .record_norms import SLOW_FLOPS

STATES = {
    "diagonal gauge": LongState(5, 30, range(3), 1, skew=0.1, spread=1e8),
    "leading sector": LongState(7, 30, (0, 1), 2, (0, 0), uniform=True, fugacity=0.3, noise=1e-8),
    "environments": LongState(7, 30, (0, 0), 1, skew=0, uniform=True),
}


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        harrow.LocalCluster(5, "128MiB", max_flops=SLOW_FLOPS) as cluster,
    ):
        client, folder = cluster.client(), Path(scratch) / "backup"
        for name, state in STATES.items():
            client.submit(
                *state.norm(),
                name=name,
                verify=False,
                environments=name == "environments",
                gang_size=2 if name == "leading sector" else 1,
                planning_seconds=0.1,
            )
        command.run("backup", "--dir", cluster.directory, "--save-seconds=0", folder)
        assert not any(one.ended for one in client.jobs())
        with tarfile.open(sys.argv[1], "w:xz", preset=9) as archive:
            archive.add(folder, "backup")


if __name__ == "__main__":
    main()
