"""Whom a client believes, and to whom it may show its token (docs/security.md)."""

import ipaddress
import socket
import ssl
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlsplit

from .errors import Refused


def trusting(ca_file: str | Path | None) -> ssl.SSLContext | bool:
    """For httpx's `verify`: this authority alone, or without one the usual ones."""
    if not ca_file:
        return True
    try:
        return ssl.create_default_context(cafile=ca_file)
    except OSError as error:
        raise Refused(f"{ca_file} is not a cluster's ca.pem: {error}") from None


def require_loopback(addresses: Iterable[str]) -> None:
    """Unless its address says https, a token must not cross a network without a `ca_file`."""
    for address in addresses:
        url = urlsplit(address if "://" in address else f"//{address}")
        if url.scheme != "https" and not _is_loopback(url.hostname or ""):
            raise Refused(
                f"{address} is beyond loopback, so it takes TLS; "
                "give the cluster's ca.pem as ca_file, or set HARROW_CA_FILE"
            )


def is_untrusted(error: BaseException | None) -> bool:
    while error and not isinstance(error, ssl.SSLCertVerificationError):
        error = error.__cause__ or error.__context__
    return error is not None


def _is_loopback(host: str) -> bool:
    try:
        found = socket.getaddrinfo(host, None)
    except OSError:
        return False
    return all(ipaddress.ip_address(entry[4][0]).is_loopback for entry in found)
