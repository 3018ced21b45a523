"""What the operator types, on the hosts of with-hosts. Their files are at /run/HOST."""

import os
import subprocess
from pathlib import Path

import harrow
from harrow.command import find_program

from ..support import PATIENCE_SECONDS, assert_right, eventually, solve, strip, submit

BUILD = Path(find_program()).resolve().parent
HOSTS = [f"host{number}" for number in range(1, 7)]
FOUNDERS, ADDED = HOSTS[:5], HOSTS[5]
CONFIG = "/etc/harrow/harrow.toml"


def on(host: str, commands: str) -> str:
    done = subprocess.run(["on", host, "sh", "-ec", commands], stdout=subprocess.PIPE, text=True)
    print(f"{host}# {commands}\n{done.stdout}", flush=True)
    done.check_returncode()
    return done.stdout.strip()


def unit(host: str, name: str) -> str:
    return on(host, f"systemctl show harrow --value --property {name}")


def alive(client: harrow.Client) -> dict[str, harrow.Node]:
    return {node.id: node for node in client.nodes() if node.alive}


def voters(client: harrow.Client) -> list[str]:
    return [name for name, node in alive(client).items() if node.voter]


def install() -> None:
    for host in HOSTS:
        into_host = os.environ | {"DESTDIR": f"/run/{host}"}
        subprocess.run(["cmake", "--install", BUILD], env=into_host, check=True)
    on("host1", "harrow certificates /etc/harrow/certificates")
    on("host1", "cp /usr/local/share/harrow/harrow.toml /etc/harrow/")
    on("host1", f"sed -i 's/200GiB/64MiB/; s/threads = 64/threads = 1/' {CONFIG}")
    for host in HOSTS[1:]:
        subprocess.run(["cp", "-a", "/run/host1/etc/harrow", f"/run/{host}/etc"], check=True)


def start(host: str) -> None:
    on(host, "systemd-sysusers && chown -R harrow /etc/harrow/certificates")
    on(host, "systemctl enable --now harrow")


def found_the_cluster() -> harrow.Client:
    """Returns a user's client."""
    for host in FOUNDERS:
        start(host)
    on("host1", f"harrow nodes --config {CONFIG}")
    for host in HOSTS:
        on(host, f"sed -i 's/rejoin = false/rejoin = true/' {CONFIG}")
    on("host1", f"harrow token issue alice --out /root/alice.token --config {CONFIG}")
    on("host1", f"harrow quota alice --jobs 20 --upload 10GiB --config {CONFIG}")
    token = Path("/run/host1/root/alice.token").read_text().strip()
    client = harrow.connect(
        "host1:7411", token, ca_file="/run/host1/etc/harrow/certificates/ca.pem"
    )
    eventually(lambda: len(voters(client)) == len(FOUNDERS))
    on("host1", f"sudo -u harrow harrow doctor --config {CONFIG}")
    return client


def check_priorities(host: str) -> None:
    """Those of base/priority.h, while a job runs."""

    def nicenesses(program: str) -> set[int]:
        return set(map(int, on(host, f"ps -Lo ni= -p $(pgrep -x {program})").split()))

    eventually(lambda: nicenesses("harrow") >= {0, 9, 15, 19})
    # A container's systemd may have no right to raise a limit, and then leaves it.
    limit = int(on(host, "awk '/nice/ { print $4 }' /proc/$(pgrep -x harrow)/limits"))
    assert nicenesses("etcd") == ({-10} if limit > 0 else {0})


def a_killed_node_is_restarted_and_the_job_is_right(client: harrow.Client) -> None:
    problem = strip(10, 80)
    job = submit(client, problem, gang_size=5)
    eventually(lambda: job.status().gangs)
    check_priorities("host2")
    killed = alive(client)["host2"].pid
    on("host2", f"kill -KILL {killed}")
    result = job.result(PATIENCE_SECONDS)
    assert_right(problem, result)
    assert result.stats.recoveries > 0
    eventually(lambda: "host2" in voters(client) and alive(client)["host2"].pid != killed)
    assert unit("host2", "NRestarts") == "1"


def a_host_is_added_with_its_data_elsewhere(client: harrow.Client) -> None:
    drop_in = "/etc/systemd/system/harrow.service.d"
    on(ADDED, f"sed -i 's|/var/lib/harrow|/srv/harrow|' {CONFIG}")
    on(ADDED, "systemd-sysusers && install -d -o harrow /srv/harrow")
    on(ADDED, f"mkdir {drop_in}")
    on(ADDED, f"printf '[Service]\\nReadWritePaths=/srv/harrow\\n' > {drop_in}/override.conf")
    start(ADDED)
    eventually(lambda: ADDED in alive(client))


def a_stopped_voter_ends_cleanly_and_is_replaced(client: harrow.Client) -> None:
    on("host3", "systemctl stop harrow")
    assert (unit("host3", "Result"), unit("host3", "ActiveState")) == ("success", "inactive")
    assert on("host3", "pgrep -u harrow || true") == ""
    eventually(lambda: ADDED in voters(client))
    solve(client, strip(8, 20))


def a_refused_setting_is_not_tried_again(client: harrow.Client) -> None:
    on("host3", f"echo 'memroy = 1' >> {CONFIG}; systemctl start harrow")
    eventually(lambda: unit("host3", "ActiveState") == "failed")
    assert (unit("host3", "ExecMainStatus"), unit("host3", "NRestarts")) == ("2", "0")
    eventually(lambda: "memroy" in on("host3", "journalctl -u harrow"))
    on("host3", f"sed -i /memroy/d {CONFIG}; systemctl start harrow")
    eventually(lambda: "host3" in alive(client))


def a_node_does_without_one_founders_name(client: harrow.Client) -> None:
    before = alive(client)["host5"].pid
    on("host5", "cp /etc/hosts /root && sed -i /host1/d /etc/hosts && systemctl restart harrow")
    eventually(lambda: any(n.id == "host5" and n.pid != before for n in alive(client).values()))
    on("host5", "cp /root/hosts /etc")


def a_node_that_starts_before_the_name_server_tries_again(client: harrow.Client) -> None:
    before = alive(client)["host5"].pid
    on("host5", "cp /etc/hosts /root && sed -i '/ host/d' /etc/hosts && systemctl restart harrow")
    eventually(lambda: unit("host5", "SubState") != "running")
    assert unit("host5", "SubState") != "failed"
    on("host5", "cp /root/hosts /etc")
    eventually(lambda: any(n.id == "host5" and n.pid != before for n in alive(client).values()))


def a_host_is_upgraded(client: harrow.Client) -> None:
    on("host4", f"harrow drain host4 --config {CONFIG}")
    on("host4", "systemctl restart harrow")
    on("host4", f"harrow drain host4 --undo --config {CONFIG}")
    eventually(lambda: len(alive(client)) == len(HOSTS))
    solve(client, strip(8, 20), gang_size=len(HOSTS))


if __name__ == "__main__":
    install()
    with found_the_cluster() as alice:
        a_killed_node_is_restarted_and_the_job_is_right(alice)
        a_host_is_added_with_its_data_elsewhere(alice)
        a_stopped_voter_ends_cleanly_and_is_replaced(alice)
        a_refused_setting_is_not_tried_again(alice)
        a_node_does_without_one_founders_name(alice)
        a_node_that_starts_before_the_name_server_tries_again(alice)
        a_host_is_upgraded(alice)
