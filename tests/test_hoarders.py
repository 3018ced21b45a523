"""What a stranger or one user holds on a node is never what the others need."""

import contextlib
import resource
import socket
from concurrent.futures import ThreadPoolExecutor

import pytest

import harrow
from bench.memory import MemoryWatch

from .strangers import ask, careless, http
from .support import PATIENCE_SECONDS, assert_within_caps, submit_endless_job


@pytest.fixture(scope="module", params=["plain", "tls"])
def cluster(request):
    """A node of this size takes 1,024 connections."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    tls = request.param == "tls"
    with harrow.LocalCluster(5, memory="56MiB", tls=tls, allow_http=not tls) as cluster:
        with MemoryWatch(cluster.client().nodes()) as watch:
            yield cluster
        assert_within_caps(watch)


def endpoint(cluster: harrow.LocalCluster) -> tuple[str, int]:
    host, port = cluster.addresses[0].split(":")
    return host, int(port)


def hoard(
    held: contextlib.ExitStack, cluster: harrow.LocalCluster, request: str, times: int = 0
) -> None:
    """Sends it on more connections than the node has room for, and reads nothing."""
    context = careless()
    for _ in range(times or (200 if cluster.ca_file else 1100)):
        connection = held.enter_context(socket.socket())
        connection.settimeout(PATIENCE_SECONDS)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 200)
        connection.bind(("127.255.0.9", 0))
        with contextlib.suppress(OSError):
            connection.connect(endpoint(cluster))
            if cluster.ca_file:
                connection = held.enter_context(context.wrap_socket(connection))
            connection.sendall(request.encode())


def assert_serves_the_others(cluster: harrow.LocalCluster, users_token: str) -> None:
    def status(token: str, method: str, path: str, body: bytes = b"") -> bytes:
        request = http(method, path, f"Authorization: Bearer {token}\r\n", body)
        return ask(endpoint(cluster), request, careless() if cluster.ca_file else None)[9:12]

    assert status(users_token, "GET", "/v1/health") == b"200"
    assert status(cluster.token, "GET", "/v1/tokens") == b"200"
    # A large call from another node is read to its end, and only then found to be junk.
    secret = (cluster.directory / "cluster.secret").read_text().strip()
    assert status(secret, "POST", "/cluster/calls/ledger-tell", bytes(3 << 19)) == b"422"


@pytest.mark.parametrize(
    "sent",
    [
        f"GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\nX: {'x' * 7000}\r\n\r\n",
        "GET / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + "x" * 16_000,
    ],
    ids=["no body", "half a chunk"],
)
def test_a_stranger_keeps_nobody_out(cluster, client, sent):
    modest = client.issue_token("modest").token
    with contextlib.ExitStack() as held:
        hoard(held, cluster, sent)
        assert_serves_the_others(cluster, modest)


@pytest.mark.parametrize("conduct", ["does not read", "waits"])
def test_a_user_keeps_nobody_out_and_can_be_revoked(cluster, client, conduct):
    name = conduct.replace(" ", "-")
    greedy, modest = client.issue_token(name), client.issue_token("modest").token
    job = submit_endless_job(client, owner=name)
    job_path = f"/v1/jobs/{job.id}?wait=60"
    path, times = (job_path, 1) if conduct == "waits" else ("/metrics", 40)
    with contextlib.ExitStack() as held:
        held.callback(job.cancel)
        request = f"GET {path} HTTP/1.1\r\nAuthorization: Bearer {greedy.token}\r\n\r\n"
        hoard(held, cluster, request * times)
        assert_serves_the_others(cluster, modest)
        cluster.client("n0", patience=0).revoke_token(greedy.id)


def test_a_gangs_tests_of_its_links_to_one_node_keep_no_other_call_out(cluster, client):
    secret = (cluster.directory / "cluster.secret").read_text().strip()
    headers = f"Authorization: Bearer {secret}\r\nExpect: 100-continue\r\n"
    echo = bytes(64 * 1024)
    head = http("POST", "/cluster/echo", headers, echo).removesuffix(echo)
    with contextlib.ExitStack() as held:
        members = []
        for _ in range(40):
            member = held.enter_context(socket.create_connection(endpoint(cluster)))
            member.settimeout(PATIENCE_SECONDS)
            if cluster.ca_file:
                member = held.enter_context(careless().wrap_socket(member))
            member.sendall(head)
            assert member.recv(1024).startswith(b"HTTP/1.1 100")
            members.append(member)
        assert_serves_the_others(cluster, client.issue_token("modest").token)
        for member in members:
            member.sendall(echo)
            with member.makefile("rb") as reply:
                assert reply.read().endswith(b"\r\n\r\n" + echo)


@pytest.mark.parametrize("conduct", ["do not read", "wait", "send no body"])
def test_users_who_conspire_keep_nobody_out(cluster, client, conduct):
    modest = client.issue_token("modest").token
    with contextlib.ExitStack() as held:
        for number in range(5):
            name = f"{conduct.replace(' ', '-')}-{number}"
            head = f"HTTP/1.1\r\nAuthorization: Bearer {client.issue_token(name).token}\r\n"
            if conduct == "wait":
                job = submit_endless_job(client, owner=name)
                held.callback(job.cancel)
                request = f"GET /v1/jobs/{job.id}?wait=60 {head}\r\n"
            elif conduct == "do not read":
                request = f"GET /metrics {head}\r\n" * 40
            else:
                request = f"POST /v1/jobs/j0/cancel {head}Content-Length: 9\r\n\r\n"
            hoard(held, cluster, request, 100 if cluster.ca_file else 400)
        request = http("GET", "/v1/health", f"Authorization: Bearer {modest}\r\n")
        context = careless() if cluster.ca_file else None
        with ThreadPoolExecutor(3) as pool:
            replies = pool.map(lambda _: ask(endpoint(cluster), request, context), range(3))
            assert [reply[9:12] for reply in replies] == [b"200"] * 3
