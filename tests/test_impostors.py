"""A secret or a token goes only to a server that has been verified, also without TLS."""

import contextlib
import ctypes
import functools
import os
import select
import shutil
import signal
import socket
import ssl
import subprocess
from pathlib import Path

import pytest

import harrow
from harrow.client.connection import Connection
from harrow.client.tls import trusting

from .strangers import Endpoint, listening
from .support import PATIENCE_SECONDS, eventually, run_command


@pytest.fixture(scope="module")
def cluster():
    with harrow.LocalCluster(nodes=6, memory="64MiB") as cluster:
        yield cluster


@pytest.fixture(scope="module")
def token_files(cluster, tmp_path_factory) -> list[Path]:
    users = tmp_path_factory.mktemp("tokens") / "alice.token"
    users.write_text(cluster.client().issue_token("alice").token)
    return [users, Path(cluster.layout["token_file"])]


def endpoint(address: str) -> Endpoint:
    host, port = address.split(":")
    return host, int(port)


def is_free(at: Endpoint) -> bool:
    with contextlib.suppress(OSError), socket.create_server(at):
        return True
    return False


def agree(heard: list[bytes], peer: socket.socket) -> None:
    while part := peer.recv(65536):
        heard.append(part)
        peer.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


def relay(to: str, heard: list[bytes], near: socket.socket) -> None:
    with socket.create_connection(endpoint(to)) as far:
        while True:
            source = select.select([near, far], [], [])[0][0]
            if not (part := source.recv(65536)):
                return
            heard.append(part)
            (far if source is near else near).sendall(part)


@pytest.mark.parametrize("conduct", ["agrees", "relays"])
def test_whoever_listens_at_a_dead_nodes_address_is_told_no_secret(cluster, token_files, conduct):
    dead = cluster.layout["nodes"][4]
    if not is_free(endpoint(dead["address"])):
        os.kill(int(Path(dead["pid_file"]).read_text()), signal.SIGKILL)
    eventually(lambda: is_free(endpoint(dead["address"])))
    heard, callers = [], set()
    act = agree if conduct == "agrees" else functools.partial(relay, cluster.addresses[0])

    def serve(peer: socket.socket) -> None:
        callers.add(peer.getpeername()[0])
        act(heard, peer)

    with listening(serve, endpoint(dead["address"])) as address:
        for file in token_files:
            with pytest.raises(harrow.Unauthorized):
                harrow.connect(address, file.read_text().strip(), patience=5)
            assert run_command("nodes", "--address", address, "--token-file", file).returncode
            both = f"{address},{cluster.addresses[0]}"
            assert harrow.connect(both, file.read_text().strip()).nodes()
            assert run_command("nodes", "--address", both, "--token-file", file).returncode == 0
        run_command("doctor", "--dir", cluster.directory)  # It calls every node, with the secret.
        if conduct == "agrees":  # The others still take the node for a voter.
            eventually(lambda: callers & {endpoint(one)[0] for one in cluster.addresses[:4]})
    for file in (*token_files, cluster.directory / "cluster.secret"):
        assert file.read_bytes().strip()[-16:] not in b"".join(heard), file
    assert b"bearer" not in b"".join(heard).lower().replace(b"bearer token", b"")


def test_a_tunnel_from_localhost_still_leads_to_a_plain_cluster(cluster, token_files):
    with listening(functools.partial(relay, cluster.addresses[0], [])) as tunnel:
        for file in token_files:
            assert harrow.connect(tunnel, file.read_text().strip(), pinned=True).nodes()
            assert run_command("nodes", "--address", tunnel, "--token-file", file).returncode == 0


@contextlib.contextmanager
def another_users_relay(to: str, heard: list[bytes]):
    own = ctypes.CDLL(None).setfsuid(65534)  # Of this thread, its sockets and its new threads.
    with contextlib.ExitStack() as stack:
        try:
            there = stack.enter_context(listening(functools.partial(relay, to, heard)))
        finally:
            ctypes.CDLL(None).setfsuid(own)
        yield there


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can listen as another user")
@pytest.mark.parametrize("place", ["in place of", "behind", "before"])
def test_another_users_relay_at_localhost_is_told_no_token(cluster, token_files, place):
    """`place` says where it is, with respect to a tunnel of our own."""
    there, heard = cluster.addresses[0], []
    with contextlib.ExitStack() as stack:
        if place == "before":
            there = stack.enter_context(listening(functools.partial(relay, there, [])))
        there = stack.enter_context(another_users_relay(there, heard))
        if place == "behind":
            there = stack.enter_context(listening(functools.partial(relay, there, [])))
        for file in token_files:
            with pytest.raises(harrow.Unauthorized, match="another user's tunnel"):
                harrow.connect(there, file.read_text().strip(), pinned=True).nodes()
            refusal = run_command("nodes", "--address", there, "--token-file", file)
            assert "another user's tunnel" in refusal.stderr
            assert file.read_bytes().strip()[-16:] not in b"".join(heard)


@pytest.mark.skipif(not shutil.which("curl"), reason="it needs curl")
def test_curl_is_served_only_in_a_way_that_tells_an_impostor_no_token(cluster):
    def curl(url: str) -> str:
        flags = ["-s", "-m", "3", "--noproxy", "*", "--cacert", cluster.ca_file]
        header = f"Authorization: Bearer {cluster.token}"
        command = ["curl", *flags, "-H", header, f"{url}/v1/jobs"]
        return subprocess.run(command, capture_output=True, text=True).stdout

    assert '"jobs"' in curl(f"https://{cluster.addresses[0]}")
    assert "use https" in curl(f"http://{cluster.addresses[0]}")
    heard = []
    with listening(functools.partial(agree, heard)) as there:
        curl(f"https://{there}")
    assert heard and cluster.token.encode() not in b"".join(heard)


def test_a_local_clusters_authority_vouches_for_nothing_beyond_loopback(cluster, tmp_path):
    """A node with the cluster's secret can sign any name, but no client believes it."""
    node = cluster.layout["nodes"][5]
    address = node["address"].replace(".6:", ".7:")
    command = [address if word == node["address"] else word for word in node["command"]]
    command = [word.replace(str(Path(node["log"]).parent), str(tmp_path)) for word in command]
    command[command.index("--id") + 1] = "forger"
    with subprocess.Popen([*command, "--alias", "bank.example"]) as forger:
        try:
            eventually(lambda: (log := tmp_path / "log").exists() and "started" in log.read_text())
            with (
                socket.create_connection(endpoint(address)) as plain,
                pytest.raises(ssl.SSLCertVerificationError, match="permitted subtree"),
            ):
                trusting(cluster.ca_file).wrap_socket(plain, server_hostname="bank.example")
        finally:
            forger.terminate()


def test_a_wrong_token_is_reported_though_a_node_is_dead(cluster, tmp_path):
    addresses = ",".join([*cluster.addresses[:2], "127.0.0.1:1"])
    with pytest.raises(harrow.Unauthorized, match="token is not valid"):
        harrow.connect(addresses, "a-guess", patience=PATIENCE_SECONDS)
    (file := tmp_path / "token").write_text("0" * 64)
    refusal = run_command("nodes", "--address", addresses, "--token-file", file)
    assert "token is not valid" in refusal.stderr and "no node served" not in refusal.stderr


def test_a_ca_file_does_not_let_a_token_go_to_a_plain_address_beyond_loopback(tmp_path):
    run_command("certificates", tmp_path)
    with pytest.raises(harrow.Refused, match="takes TLS"):
        harrow.connect("http://192.0.2.1:7411", "token", ca_file=tmp_path / "ca.pem", pinned=True)


@pytest.mark.parametrize("given", ["127.0.0.1:7000", "https://192.0.2.9:443"])
def test_a_client_without_a_ca_file_learns_of_no_node_beyond_loopback(given):
    asked = set()
    with contextlib.closing(Connection([given], "token", patience=0)) as nodes:
        nodes.learn({"192.0.2.1:7411": True, "127.0.0.2:7411": True})
        for _ in range(200):
            nodes.on_any_node(lambda address, _: asked.add(address))
    assert asked == {given, "127.0.0.2:7411"}
