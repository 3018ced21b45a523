import subprocess
import sys
from pathlib import Path

import pytest

from .host.namespaces import isolated, why_unavailable


def test_a_notice_during_a_save_costs_none_of_the_work_since_that_began(tmp_path):
    if reason := why_unavailable():
        pytest.skip(reason)
    command = isolated([sys.executable, "-m", "tests.faults.notice_during_a_save", str(tmp_path)])
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)
