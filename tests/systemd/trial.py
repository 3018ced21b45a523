"""docs/operations.md on hosts that boot systemd. `make deployment` runs this; `make test` does not.

The first run builds their Debian in the build folder, which takes a few minutes and 1.2 GB.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from ..faults.host.namespaces import ENVIRONMENT, isolated
from ..support import PATIENCE_SECONDS
from .first_day import BUILD, HOSTS

HERE = Path(__file__).parent

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="containers need root")


def test_an_operator_who_follows_the_guide_has_a_cluster_that_systemd_keeps_up(tmp_path):
    root = BUILD / "debian"
    subprocess.run([HERE / "make-root", root], env=ENVIRONMENT, check=True)
    first_day = [sys.executable, "-m", "tests.systemd.first_day"]
    subprocess.run(
        isolated([HERE / "with-hosts", root, tmp_path, str(len(HOSTS)), *first_day]),
        cwd=HERE.parents[1],
        env=ENVIRONMENT,
        check=True,
        timeout=2 * PATIENCE_SECONDS,
    )
