"""Makes a wheel self-contained: `finish.py PLAIN.whl FOLDER`. `make wheel` runs it.

auditwheel copies in the shared libraries, and gives the wheel the oldest manylinux tag that its
contents allow. Then we add the licence of everything that came from a Debian package.
"""

import os
import platform
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
from pathlib import Path

# One file of each package that is in the wheel without auditwheel's knowledge: what Wheel.cmake
# copies, and libraries whose headers are compiled into the program.
OTHER_CONTENTS = [
    "/usr/bin/etcd",
    "openblas-serial/libopenblas.so.0",
    "/usr/include/boost/version.hpp",
    "/usr/include/CLI/CLI.hpp",
    "/usr/include/nlohmann/json.hpp",
    "/usr/include/protozero/pbf_reader.hpp",
    "/usr/include/spdlog/spdlog.h",
    "/usr/include/toml++/toml.h",
    *(["/usr/include/xbyak/xbyak.h"] if platform.machine() == "x86_64" else []),
]
# Debian's copyright files refer to this folder for the full text of the common licences.
COMMON_LICENCES = Path("/usr/share/common-licenses")
PREFACE = """\
This wheel holds the following Debian packages, or parts of them. Each one's licence is in the file
of its name, which may refer to a text in common-licenses/. `apt-get source NAME=VERSION` on Debian
{release} gives its source.

"""


def run(*command: str | Path, **options) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def field(package: str, template: str) -> str:
    return run("dpkg-query", "--show", "--showformat", template, package)


def packages_in(dist_info: Path) -> list[str]:
    """auditwheel's own list misses what Debian puts in /lib, so we go by its copies' names."""
    copies = dist_info.parent.glob("*.libs/*")
    folder = f"*/lib/{sysconfig.get_config_var('MULTIARCH')}/"
    files = [folder + re.sub(r"-[0-9a-f]{8}\.", ".", copy.name) for copy in copies] + OTHER_CONTENTS
    return sorted({run("dpkg-query", "--search", file).split(":")[0] for file in files})


def smallest_package_of_each_source() -> dict[str, str]:
    known = []
    for stanza in run("apt-cache", "dumpavail").strip().split("\n\n"):
        fields = dict(re.findall(r"^(Package|Source|Size): (\S+)", stanza, re.MULTILINE))
        name = fields["Package"]
        known.append((int(fields.get("Size", sys.maxsize)), fields.get("Source", name), name))
    return {source: name for _, source, name in sorted(known, reverse=True)}


def add_licences_of_go_modules(folder: Path, scratch: Path) -> dict[str, str]:
    """etcd is linked statically, with packages that are not installed. Returns their versions."""
    linked = field("etcd-server", "${Built-Using}, ${Static-Built-Using}")
    versions = dict(re.findall(r"(\S+) \(= (\S+)\)", linked))
    package_of = smallest_package_of_each_source()
    run("apt-get", "download", "-qq", *(package_of[source] for source in versions), cwd=scratch)
    for source in versions:
        package = package_of[source]
        run("dpkg-deb", "--extract", next(scratch.glob(f"{package}_*.deb")), scratch / package)
        shutil.copy(scratch / package / "usr/share/doc" / package / "copyright", folder / source)
    return versions


def add_licences(dist_info: Path, scratch: Path) -> None:
    folder = dist_info / "licenses" / "third-party"
    shutil.copytree(COMMON_LICENCES, folder / "common-licenses")
    versions = add_licences_of_go_modules(folder, scratch)
    for package in packages_in(dist_info):
        source, version = field(package, "${source:Package} ${source:Version}").split()
        versions[source] = version
        shutil.copy(f"/usr/share/doc/{package}/copyright", folder / source)
    preface = PREFACE.format(release=Path("/etc/debian_version").read_text().strip())
    lines = [f"{source}={version}\n" for source, version in sorted(versions.items())]
    (folder / "README").write_text(preface + "".join(lines))


def main(plain: Path, destination: Path) -> None:
    tools = Path(sys.executable).parent
    os.environ["PATH"] = f"{tools}:{os.environ['PATH']}"  # auditwheel runs patchelf.
    destination.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        run("auditwheel", "repair", "--wheel-dir", scratch, plain)
        run("wheel", "unpack", "--dest", scratch / "unpacked", next(scratch.glob("*.whl")))
        (contents,) = (scratch / "unpacked").iterdir()
        add_licences(next(contents.glob("*.dist-info")), scratch)
        print(run("wheel", "pack", "--dest-dir", destination, contents), end="")


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
