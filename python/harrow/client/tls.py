"""Whom a client believes, and to whom it may show its token (docs/security.md)."""

import hmac
import ipaddress
import os
import re
import secrets
import socket
import ssl
import struct
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlsplit

import httpcore

from ..errors import Refused

_USERS_TOKEN = re.compile(r"(hrw\..*)\.[^.]{32}")
_LONGEST_ANSWER_BYTES = 1024
# From Linux's headers.
_NETLINK_SOCK_DIAG, _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST, _TCP_ESTABLISHED = 4, 20, 1, 1


class Unverified(ConnectionError):
    """What answered a hello has not shown that it is a node which knows our token."""


class SpeaksOnlyTls(Unverified):
    """Or so it says."""


def trusting(ca_file: str | Path | None) -> ssl.SSLContext:
    """This authority alone, or without one the usual ones."""
    if not ca_file:
        return httpcore.default_ssl_context()
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise Refused(f"{ca_file} is not a cluster's ca.pem: {error}") from None


def is_private(url: str) -> bool:
    """Whether what is sent there is inside TLS, or stays on this host."""
    parts = urlsplit(url)
    return parts.scheme == "https" or (
        parts.scheme == "http" and _is_loopback(parts.hostname or "")
    )


def require_privacy(urls: Iterable[str]) -> None:
    for url in urls:
        if not is_private(url):
            raise Refused(
                f"{url.partition('://')[2]} is beyond loopback, so it takes TLS; give it with no "
                "http://, and the cluster's ca.pem as ca_file or in HARROW_CA_FILE"
            )


def verify_without_tls(connection: socket.socket, token: str, timeout: float | None) -> None:
    """The hello of docs/formats/hello.md, on a new connection. Raises an OSError if it fails."""
    ip, port = connection.getpeername()[:2]
    if not ipaddress.ip_address(ip).is_loopback:
        raise Unverified(f"{ip} is beyond loopback, so it takes TLS")
    address = f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
    nonce = secrets.token_hex(16)
    name = users[1] if (users := _USERS_TOKEN.fullmatch(token)) else ""

    def sign(role: str) -> str:
        text = f"harrow hello {role} {address} {nonce}"
        return hmac.new(token.encode(), text.encode(), "sha256").hexdigest()

    hello = f"harrow-hello: {address} {nonce} {sign('client')} {name}"
    connection.settimeout(timeout)
    connection.sendall(f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n{hello}\r\n\r\n".encode())
    answer = _answer_on(connection)
    if hmac.compare_digest(answer, f"HTTP/1.1 200 {sign('server')}\r\n\r\n".encode()):
        return
    through_tunnel = hmac.compare_digest(answer, f"HTTP/1.1 200 {sign('tunnel')}\r\n\r\n".encode())
    if through_tunnel and _other_end_is_ours(connection):
        return
    if answer.startswith(b"HTTP/1.1 400"):
        raise SpeaksOnlyTls("this node speaks only TLS; use https, with ca.pem")
    if through_tunnel or answer.startswith(b"HTTP/1.1 421"):
        raise Unverified(
            "this leads to a node with another address, or through another user's tunnel, which "
            "takes TLS"
        )
    raise Unverified("the token is not valid here, or this is no node of its cluster")


def is_untrusted(error: BaseException | None) -> bool:
    while error and not isinstance(error, (ssl.SSLCertVerificationError, Unverified)):
        error = error.__cause__ or error.__context__
    return error is not None


def _answer_on(connection: socket.socket) -> bytes:
    answer = b""
    while b"\r\n\r\n" not in answer and len(answer) < _LONGEST_ANSWER_BYTES:
        if not (part := connection.recv(_LONGEST_ANSWER_BYTES)):
            raise ConnectionResetError("the other end closed the connection")
        answer += part
    return answer


def _other_end_is_ours(connection: socket.socket) -> bool:
    """Whether the kernel says that it belongs to our own user or to root: see sock_diag(7)."""
    ends = connection.getpeername(), connection.getsockname()
    question = (
        struct.pack("=BB6x", connection.family, socket.IPPROTO_TCP)
        + struct.pack("!HH", *(end[1] for end in ends))
        + struct.pack("16s16s", *(socket.inet_pton(connection.family, end[0]) for end in ends))
        + struct.pack("=4xq", -1)  # Any interface, and no cookie.
    )
    header = struct.pack("=IHH8x", 16 + len(question), _SOCK_DIAG_BY_FAMILY, _NLM_F_REQUEST)
    try:
        with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
            kernel.send(header + question)
            reply = kernel.recv(_LONGEST_ANSWER_BYTES, socket.MSG_DONTWAIT)
        kind, state, user, inode = struct.unpack_from("=4xH11xB62xII", reply)
    except (AttributeError, OSError, struct.error):
        return False
    # A socket that no process holds is reported as root's.
    is_held = (kind, state) == (_SOCK_DIAG_BY_FAMILY, _TCP_ESTABLISHED) and inode != 0
    return is_held and user in (0, os.geteuid())


def _is_loopback(host: str) -> bool:
    try:
        found = socket.getaddrinfo(host, None)
    except OSError:
        return False
    return all(ipaddress.ip_address(entry[4][0]).is_loopback for entry in found)
