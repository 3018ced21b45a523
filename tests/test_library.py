"""The engine inside the Python process."""

import subprocess
import sys
import textwrap
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

import harrow
from harrow import library

from .networks import random_network
from .support import PATIENCE_SECONDS, SANITIZED, assert_right, contract, for_each_seed, strip

pytestmark = pytest.mark.skipif(SANITIZED, reason="Python cannot load a sanitizer")

PRELUDE = """
import ctypes, multiprocessing, os, signal, threading, time
import numpy as np, harrow
from tests.support import assert_right, contract, strip
def endless():
    contract(strip(8, 100), min_slices=1 << 16, planning_seconds=0.1, threads=2)
def brief(length=4):
    assert_right(problem := strip(3, length), contract(problem))
    return length
"""


def output_of(script: str) -> str:
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(script)]
    root = Path(__file__).parents[1]
    return subprocess.check_output(command, cwd=root, text=True, timeout=PATIENCE_SECONDS).strip()


@pytest.mark.parametrize("options", [{}, {"environments": True}, {"memory": "64MiB"}], ids=str)
def test_it_starts_no_process_and_gives_the_programs_very_result(options):
    problem = strip(4, 10)
    with mock.patch("subprocess.run", side_effect=AssertionError):
        first, again = (contract(problem, **options) for _ in range(2))
    with mock.patch.object(library, "engine", return_value=None):
        by_program = contract(problem, **options)
    assert_right(problem, first)
    for result in first, again:
        assert (result.mantissa, result.exp2) == (by_program.mantissa, by_program.exp2)
        assert len(result.environments or ()) == len(by_program.environments or ())


def test_arrays_are_read_in_any_layout():
    a, b = np.random.default_rng(0).normal(size=(2, 6, 6))
    forms = [
        a.T,
        a[::-1],
        a[:, ::2],
        a.astype(">f8"),
        np.broadcast_to(a[0], (6, 6)),
        a.astype("c8"),
    ]
    for form in forms:
        np.testing.assert_allclose(harrow.einsum("ab,ac", form, b), form.T @ b, atol=1e-14)


def test_threads_get_their_own_results():
    def check(seed):
        assert_right(problem := random_network(seed % 20), contract(problem, threads=1))

    for_each_seed(check, range(100), threads=8)


def test_ctrl_c_stops_a_call_and_the_next_one_works():
    script = """
        signal.signal(signal.SIGINT, signal.default_int_handler)
        threading.Timer(1.5, os.kill, [os.getpid(), signal.SIGINT]).start()
        try:
            endless()
        except KeyboardInterrupt:
            before = time.process_time()
            time.sleep(0.3)
            print(time.process_time() - before < 0.1, brief())
    """
    assert output_of(script) == "True 4"


def test_forked_workers_work_and_python_ends_also_while_a_thread_is_contracting():
    script = """
        brief()
        for _ in range(2):
            with multiprocessing.get_context("fork").Pool(2) as pool:
                print(*pool.map(brief, [3, 5]), end=" ")
            threading.Thread(target=endless, daemon=True).start()
            time.sleep(1)
    """
    assert output_of(script) == "3 5 3 5"


def test_the_callers_rounding_mode_changes_no_result():
    script = """
        problem = strip(3, 8)
        nearest = contract(problem).mantissa
        towards_zero = 0xC00 if os.uname().machine == "x86_64" else 3 << 22
        assert ctypes.CDLL("libm.so.6").fesetround(towards_zero) == 0
        print(contract(problem).mantissa == nearest)
    """
    assert output_of(script) == "True"


def test_the_process_grows_by_no_more_than_the_memory_limit():
    script = """
        def size(name):
            return int(open("/proc/self/status").read().split(name)[1].split()[0]) << 10
        problem = strip(10, 12)
        brief()
        before = size("VmRSS:")
        assert_right(problem, contract(problem, memory="100MiB", threads=2))
        print((size("VmHWM:") - before) >> 20)
    """
    assert 10 < int(output_of(script)) <= 100


@pytest.mark.parametrize(
    "options",
    [{"threads": 0}, {"threads": 1.5}, {"memory": "much"}, {"tolerance": np.nan}],
    ids=str,
)
def test_a_bad_option_is_refused(options):
    with pytest.raises(harrow.Refused):
        contract(random_network(0), **options)
