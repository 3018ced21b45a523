"""What docs/security.md promises, on a cluster that speaks TLS and is busy with a job."""

import json
import re
import resource
import ssl
import subprocess
from pathlib import Path

import httpx
import pytest

import harrow
from bench.memory import MemoryWatch

from . import hostile
from .strangers import Endpoint, ask, careless, flood, http
from .support import (
    assert_right,
    assert_within_caps,
    eventually,
    processes_naming,
    run_command,
    solve,
    strip,
    submit,
    submit_endless_job,
)

ETCD_PORT_OFFSETS = (1000, 2000)
ROUTES_TO_FILES = [
    "/{}",
    "/v1/jobs/{}/result",
    "/plans/{}",
    "/cluster/nodes/n0/blobs/{}/" + "0" * 64,
    "/cluster/nodes/n0/blobs/job/{}",
    "/cluster/nodes/n0/shards/{}/0",
    "/cluster/nodes/n0/shards/checkpoint/{}",
]


@pytest.fixture(scope="module")
def cluster():
    """No node or etcd member may die or exceed its cap, and the job must go on undisturbed."""
    with harrow.LocalCluster(nodes=6, memory="64MiB", checkpoint_seconds=0.5, tls=True) as cluster:
        client = cluster.client()
        processes = set(processes_naming(cluster.directory))
        with MemoryWatch(client.nodes()) as watch:
            job = submit_endless_job(client, name="private", gang_size=2)
            yield cluster
            steps = job.status().steps_done
            eventually(lambda: job.status().steps_done > steps)
        assert_within_caps(watch)
        assert set(processes_naming(cluster.directory)) == processes


def endpoint(cluster: harrow.LocalCluster, offset: int = 0) -> Endpoint:
    ip, port = cluster.addresses[0].split(":")
    return ip, int(port) + offset


def node_command(address: str, folder: Path, *flags: object) -> subprocess.CompletedProcess:
    common = ("--id", "x", "--memory", "64MiB", "--data", folder / "data", "--voters", address)
    return run_command("node", "--address", address, *common, *flags)


def test_a_job_with_gangs_and_checkpoints_is_right_while_every_port_is_flooded(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    problem = strip(8, 30)
    pinned = cluster.client(cluster.layout["nodes"][0]["id"])
    sources = [f"127.255.0.{number}" for number in range(1, 9)]
    with (
        flood(endpoint(cluster), 1500, sources),
        flood(endpoint(cluster, ETCD_PORT_OFFSETS[0]), 200, sources),
        flood(endpoint(cluster, ETCD_PORT_OFFSETS[1]), 200, sources),
    ):
        job = submit(pinned, problem, gang_size=2, planning_seconds=0.1)
        assert_right(problem, job.result(180))


def test_a_stranger_gets_nothing_from_a_node_and_puts_nothing_in(cluster):
    jobs = len(cluster.client().jobs())
    bomb = hostile.archive({"network": hostile.text(" " * (20 << 20))})
    requests = [
        ("GET", "/v1/jobs", b""),
        ("GET", "/v1/nodes", b""),
        ("GET", "/metrics", b""),
        ("GET", "/" + "a" * 20_000, b""),
        ("POST", "/v1/jobs", hostile.ring()),
        ("POST", "/v1/jobs", bomb),
        ("POST", "/v1/nodes/n1/drain", b""),
    ]
    for method, path, body in requests:
        for headers in ("", "Authorization: Bearer a-guess\r\n"):
            reply = ask(endpoint(cluster), http(method, path, headers, body), careless())
            assert reply.startswith(b"HTTP/1.1 4") and b"private" not in reply, (path, reply)
    assert len(cluster.client().jobs()) == jobs


def test_not_even_the_secret_leads_out_of_a_nodes_store(cluster):
    secret = (cluster.directory / "cluster.secret").read_text().strip()
    token = f"Authorization: Bearer {secret}\r\n"
    escapes = [step * depth + "admin.token" for step in ("../", "..%2f") for depth in range(3, 7)]
    for path in (route.format(escape) for route in ROUTES_TO_FILES for escape in escapes):
        for method, body in (("GET", b""), ("PUT", b"overwritten")):
            reply = ask(endpoint(cluster), http(method, path, token, body), careless())
            assert reply.startswith(b"HTTP/1.1 4"), (path, reply)
    assert (cluster.directory / "admin.token").read_text().strip() == cluster.token


@pytest.mark.parametrize("offset", ETCD_PORT_OFFSETS)
def test_etcd_tells_a_stranger_nothing(cluster, offset):
    everything = json.dumps({"key": "AA==", "range_end": "AA=="}).encode()
    requests = [http("GET", path) for path in ("/metrics", "/health", "/version", "/members")]
    for request in (*requests, http("POST", "/v3/kv/range", body=everything)):
        for context in (None, careless()):
            assert b" 200 " not in ask(endpoint(cluster, offset), request, context)


def test_plain_http_and_old_tls_are_not_served_even_with_a_token(cluster):
    request = http("GET", "/v1/jobs", f"Authorization: Bearer {cluster.token}\r\n")
    assert b"private" in ask(endpoint(cluster), request, careless())
    assert b"only TLS" in ask(endpoint(cluster), request, None)
    old = careless()
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    assert not ask(endpoint(cluster), request, old)


def test_clients_verify_the_cluster(cluster, tmp_path, monkeypatch):
    run_command("certificates", tmp_path)
    address, other = cluster.addresses[0], tmp_path / "ca.pem"
    nodes = ("nodes", "--address", address, "--token-file", cluster.layout["token_file"])
    with pytest.raises(harrow.Unauthorized, match="ca_file"):
        harrow.connect(address, cluster.token, ca_file=other)
    assert "check --ca-file" in run_command(*nodes, "--ca-file", other).stderr

    monkeypatch.setenv("HARROW_CA_FILE", cluster.ca_file)
    assert len(harrow.connect(address, cluster.token).nodes()) == 6
    assert run_command(*nodes).returncode == 0
    strict = ssl.create_default_context(cafile=cluster.ca_file)
    strict.verify_flags |= ssl.VERIFY_X509_STRICT
    assert (
        httpx.get(f"https://{address}/v1/jobs", verify=strict, trust_env=False).status_code == 401
    )


def test_no_client_sends_a_token_beyond_loopback_in_the_clear(cluster):
    with pytest.raises(harrow.Refused, match="takes TLS"):
        harrow.connect("192.0.2.1", cluster.token)
    token_file = cluster.layout["token_file"]
    refusal = run_command("nodes", "--address", "192.0.2.1", "--token-file", token_file)
    assert refusal.returncode == 2 and "takes TLS" in refusal.stderr


def test_a_node_refuses_to_listen_beyond_loopback_without_sound_certificates(tmp_path):
    ours, other = tmp_path / "ours", tmp_path / "other"
    for folder in (ours, other):
        run_command("certificates", folder)
    secret = (ours / "cluster.secret").read_text()
    assert run_command("certificates", ours).returncode == 0
    assert (ours / "cluster.secret").read_text() == secret

    plain = ("--secret-file", ours / "cluster.secret", "--admin-token-file", ours / "admin.token")
    for address, flags in (("192.0.2.1", plain), ("127.0.0.1", (*plain, "--listen", "0.0.0.0"))):
        refusal = node_command(address, tmp_path, *flags)
        assert refusal.returncode == 2 and "harrow certificates" in refusal.stderr
    (other / "ca.pem").replace(ours / "ca.pem")
    assert "was not made from" in node_command("192.0.2.1", tmp_path, "--certificates", ours).stderr
    refusal = run_command("certificates", ours)
    assert refusal.returncode == 2 and "was not made from" in refusal.stderr
    (ours / "cluster.secret").chmod(0o644)
    assert "chmod 600" in node_command("192.0.2.1", tmp_path, "--certificates", ours).stderr


def test_secrets_are_in_no_log_listing_or_other_file_and_their_files_are_private(cluster):
    solve(cluster.client(), strip(4, 4))
    holders = [cluster.directory / name for name in ("cluster.secret", "admin.token")]
    holders += cluster.directory.glob("nodes/*/data/ledger/member/key.pem")
    assert len(holders) >= 7
    secrets = [max(file.read_bytes().splitlines(), key=len) for file in holders]
    for private in (*holders, *cluster.directory.glob("nodes/*/data")):
        assert private.stat().st_mode & 0o077 == 0, private

    places = [*cluster.directory.rglob("*log"), cluster.directory / "cluster.json"]
    places += cluster.directory.glob("nodes/*/data/ledger/member/data/member/snap/db")
    for pid in processes_naming(cluster.directory):
        places += [Path(f"/proc/{pid}/cmdline"), Path(f"/proc/{pid}/environ")]
    for place in places:
        content = place.read_bytes()
        assert not any(secret in content for secret in secrets), place


def bytes_read_from_sockets(cluster: harrow.LocalCluster) -> int:
    """The most that any connection to a node's own port has brought."""
    listing = ["ss", "-tinH", "sport", "=", f":{endpoint(cluster)[1]}"]
    found = re.findall(r"bytes_received:(\d+)", subprocess.check_output(listing, text=True))
    return max(map(int, found))


@pytest.mark.parametrize("tcp_only", [False, True])
def test_tensors_cross_a_hosts_sockets_only_if_that_is_asked_for(tcp_only):
    scope = Path("/proc/sys/kernel/yama/ptrace_scope")
    if not tcp_only and scope.exists() and int(scope.read_text()):
        pytest.skip("processes may not read each other here")
    with harrow.LocalCluster(5, "64MiB", checkpoint_seconds=1000, tcp_only=tcp_only) as cluster:
        client = harrow.connect(cluster.addresses, cluster.token)
        solve(client, strip(8, 12), gang_size=3, planning_seconds=0.1)
        job = submit(client, strip(9, 400), gang_size=2, verify=False, planning_seconds=0.1)
        eventually(lambda: job.status().steps_done > 500)
        assert (bytes_read_from_sockets(cluster) > 20 << 20) == tcp_only
