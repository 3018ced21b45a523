"""The wheel, without root, on systems that have only Python. `make deployment` runs this.

Making those systems needs root. They are kept in build-wheel/roots.
"""

import os
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from ..support import PATIENCE_SECONDS

ROOT = Path(__file__).parents[2]
PYTHON_BY_RELEASE = {"bookworm": "3.11", "trixie": "3.13"}
NOBODY = 65534
SESSION = """
cd && python3 -m venv env && . env/bin/activate
pip install --quiet --no-index --find-links wheels harrow-tn
python user.py
"""


@pytest.fixture(scope="module")
def wheel() -> Path:
    (found,) = ROOT.glob("dist/harrow_tn-*.whl")
    return found


def system_with_only_python(release: str) -> Path:
    root = ROOT / "build-wheel/roots" / release
    if not root.exists():
        partial = root.with_suffix(".partial")
        shutil.rmtree(partial, ignore_errors=True)
        options = ["--variant=minbase", "--include=python3,python3-venv"]
        subprocess.run(["unshare", "-m", "debootstrap", *options, release, partial], check=True)
        partial.rename(root)
    return root


def test_the_wheel_needs_nothing_newer_than_rhel_9(wheel):
    assert "manylinux_2_34_" in wheel.name, "see deploy/wheel/old_runtime.h"


def test_the_wheel_has_a_licence_for_etcd_and_for_the_libraries(wheel):
    names = zipfile.ZipFile(wheel).namelist()
    licences = {Path(name).name for name in names if ".dist-info/licenses/" in name}
    assert {"LICENSE", "etcd", "golang-google-grpc", "openblas", "curl", "openssl"} <= licences
    assert {"bzip2", "keyutils"} <= licences


@pytest.mark.skipif(os.geteuid() != 0, reason="debootstrap and chroot need root")
@pytest.mark.parametrize("release", PYTHON_BY_RELEASE)
def test_the_wheel_is_all_that_a_user_needs(wheel, release):
    root = system_with_only_python(release)
    home = root / "home/user"
    shutil.rmtree(home, ignore_errors=True)
    home.mkdir()
    os.chown(home, NOBODY, NOBODY)
    shutil.copy(Path(__file__).with_name("user.py"), home)
    download = ["download", "--quiet", "--only-binary=:all:", "--dest", home / "wheels", wheel]
    version = f"--python-version={PYTHON_BY_RELEASE[release]}"
    subprocess.run([sys.executable, "-m", "pip", *download, version], check=True)

    enter = f'mount -t proc proc $0/proc && exec chroot --userspec={NOBODY}:{NOBODY} $0 sh -ec "$1"'
    done = subprocess.run(
        ["unshare", "--mount", "--pid", "--kill-child", "sh", "-c", enter, root, SESSION],
        env={"PATH": "/usr/sbin:/usr/bin", "HOME": "/home/user"},
        stdout=subprocess.PIPE,
        text=True,
        timeout=PATIENCE_SECONDS,
    )
    assert done.stdout.endswith("all right\n")
