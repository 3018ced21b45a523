"""Keeps a trial's mounts, addresses, firewall rules and processes away from the rest of the host.

They all vanish with the trial's first process, however it ends.
"""

import os
import subprocess
from pathlib import Path

# Debian keeps `ip` and `nft` off an ordinary user's path.
ENVIRONMENT = {**os.environ, "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
_PROBE = """
mount -t tmpfs tmpfs /run
ip netns add probe
ip link add name probe type veth peer name eth0 netns probe
echo 1 > /proc/sys/net/ipv4/ip_forward
nft add table ip probe
"""
_DAMAGE_PROBE = """table ip probe {
    chain forward { type filter hook forward priority 0; meta l4proto tcp @th,800,8 set 0x55; }
}
"""


def isolated(command: list[str]) -> list[str]:
    """The shell stays as the first process, to reap orphaned etcd members."""
    as_root = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
    unshare = ["unshare", *as_root, "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
    return ["setpriv", "--pdeathsig", "KILL", *unshare, "sh", "-c", '"$@"; exit $?', "sh", *command]


def why_unavailable() -> str | None:
    probe = isolated(["sh", "-ec", _PROBE])
    done = subprocess.run(probe, capture_output=True, text=True, env=ENVIRONMENT)
    if done.returncode == 0:
        return None
    return f"fault tests need namespaces and nftables, which fail here: {done.stderr.strip()}"


def why_packets_cannot_be_damaged() -> str | None:
    """Recent kernels let no user namespace overwrite a packet's bytes."""
    probe = isolated(["nft", "-f", "-"])
    done = subprocess.run(
        probe, input=_DAMAGE_PROBE, capture_output=True, text=True, env=ENVIRONMENT
    )
    if os.geteuid() == 0 or "Operation not permitted" not in done.stderr:
        return None
    return "this kernel lets only root overwrite packets, as the fault damage_wire does"


def require_isolation() -> None:
    if os.getppid() != 1 or len(Path("/proc/net/dev").read_text().splitlines()) > 12:
        raise RuntimeError("this changes mounts and routes: start it through tests.faults.soak")


def run(*command: object, input: str | None = None) -> None:
    subprocess.run(list(map(str, command)), input=input, text=True, check=True, env=ENVIRONMENT)
