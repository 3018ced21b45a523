import subprocess
import sys
from pathlib import Path

import pytest

from .host.namespaces import isolated, why_unavailable
from .notice_during_a_save import NOT_SET_UP


def test_a_notice_during_a_save_costs_none_of_the_work_since_that_began(tmp_path):
    if reason := why_unavailable():
        pytest.skip(reason)
    command = isolated([sys.executable, "-m", "tests.faults.notice_during_a_save", str(tmp_path)])
    run = subprocess.run(command, cwd=Path(__file__).parents[2], check=False)
    if run.returncode == NOT_SET_UP:
        pytest.skip("the host is so slow that the gang was broken for its slow link")
    run.check_returncode()
