"""Prints the MB/s that plain TCP brings this host while a group of hosts exchanges all to all.

Run it on every host at once, each with the others of its group and the same --start. It shares no
code with the engine, so its rate is a limit that the engine's own faults cannot lower.
"""

import argparse
import contextlib
import socket
import threading
import time
from collections.abc import Callable

CHUNK_BYTES = 1 << 20
# Peers keep sending for this long after the count ends, in case their clocks are ahead.
MARGIN_SECONDS = 0.5


def _in_background(work: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=work, args=arguments, daemon=True).start()


def _sleep_until(moment: float) -> None:
    time.sleep(max(moment - time.time(), 0))


def received_rate(
    server: socket.socket, peers: list[tuple[str, int]], start: float, warm: float, seconds: float
) -> float:
    """In bytes a second, over `seconds` that begin `warm` after `start`."""
    counts: list[int] = []
    begin, end = start + warm, start + warm + seconds

    def receive(link: socket.socket) -> None:
        room = bytearray(CHUNK_BYTES)
        with link, contextlib.suppress(ConnectionError):
            while count := link.recv_into(room):
                if begin < time.time() < end:
                    counts.append(count)

    def accept() -> None:
        for _ in peers:
            _in_background(receive, server.accept()[0])

    def send(link: socket.socket) -> None:
        zeros = bytes(CHUNK_BYTES)
        with link, contextlib.suppress(ConnectionError):
            while time.time() < end + MARGIN_SECONDS:
                link.sendall(zeros)

    _in_background(accept)
    _sleep_until(start)
    for peer in peers:  # One that cannot be reached is an error, and not a lower rate.
        _in_background(send, socket.create_connection(peer))
    _sleep_until(end + 2 * MARGIN_SECONDS)
    return sum(counts) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("own", help="this host's address")
    parser.add_argument("peers", nargs="+", help="those of the others in its group")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--start", type=float, required=True, help="in seconds since 1970")
    parser.add_argument("--warm", type=float, default=3, help="seconds before the count begins")
    parser.add_argument("--seconds", type=float, default=8, help="how long to count")
    given = parser.parse_args()
    with socket.create_server((given.own, given.port), backlog=len(given.peers)) as server:
        peers = [(peer, given.port) for peer in given.peers]
        print(round(received_rate(server, peers, given.start, given.warm, given.seconds) / 1e6))


if __name__ == "__main__":
    main()
