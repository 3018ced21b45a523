"""Times a bystander's requests for a status, while one crowd polls jobs and another lists them.

Each client of the crowds asks once a second, or as soon as it is answered, on a connection that it
keeps. The figures are one line of JSON, the last. The exit code is 1 if a request failed.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import random
import ssl
import sys
import time
from collections.abc import Awaitable
from concurrent.futures import ThreadPoolExecutor

import harrow

from .burst import RING, ring
from .idle import lost_leases
from .status import StatusWatch
from .tiny import milliseconds


class Crowd:
    """Speaks HTTP itself, since a library would be too slow for so many clients in one process."""

    def __init__(self, cluster: harrow.LocalCluster, seconds: float):
        self._addresses = cluster.addresses
        self._trust = ssl.create_default_context(cafile=cluster.ca_file)
        self._until = time.monotonic() + seconds
        self.seconds: list[float] = []
        self.statuses: collections.Counter[str] = collections.Counter()

    async def keep_asking(self, token: str, path: str) -> None:
        request = f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {token}\r\n\r\n"
        await asyncio.sleep(random.random())
        while time.monotonic() < self._until:
            with contextlib.suppress(OSError, EOFError):  # A node keeps only so many connections.
                await self._ask_on_one_connection(request.encode())

    async def _ask_on_one_connection(self, request: bytes) -> None:
        host, port = random.choice(self._addresses).split(":")
        reader, writer = await asyncio.open_connection(host, port, ssl=self._trust)
        with contextlib.closing(writer):
            while (began := time.monotonic()) < self._until:
                writer.write(request)
                head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                await reader.readexactly(int(head.split("content-length:")[1].split()[0]))
                self.statuses[head.split()[1]] += 1
                self.seconds.append(time.monotonic() - began)
                await asyncio.sleep(1 - self.seconds[-1])


async def run_all(clients: list[Awaitable[None]]) -> None:
    await asyncio.gather(*clients)


def main() -> int:
    parser = argparse.ArgumentParser(prog="bench/run pollers", description=__doc__)
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--pollers", type=int, default=500)
    parser.add_argument("--listers", type=int, default=200)
    parser.add_argument("--users", type=int, default=20, help="among whom the crowds are divided")
    parser.add_argument("--jobs", type=int, default=1000, help="of all users together")
    parser.add_argument("--seconds", type=float, default=20)
    arguments = parser.parse_args()
    with harrow.LocalCluster(arguments.nodes, "64MiB") as cluster, cluster.client() as admin:
        users = [admin.issue_token(f"user-{number}") for number in range(arguments.users)]

        def submit(number: int) -> tuple[str, str]:
            user = users[number % len(users)]
            return user.token, admin.submit(ring(number), RING, "", owner=user.user).wait().id

        with ThreadPoolExecutor(4) as pool:
            jobs = list(pool.map(submit, range(arguments.jobs)))
        with StatusWatch(cluster.addresses, admin.issue_token("bystander").token) as bystander:
            bystander.add(admin.submit(ring(0), RING, "", owner="bystander"))
            polls, lists = Crowd(cluster, arguments.seconds), Crowd(cluster, arguments.seconds)
            clients: list[Awaitable[None]] = []
            for token, job in random.choices(jobs, k=arguments.pollers):
                clients.append(polls.keep_asking(token, f"/v1/jobs/{job}"))
            for token, _ in random.choices(jobs, k=arguments.listers):
                clients.append(lists.keep_asking(token, "/v1/jobs"))
            asyncio.run(run_all(clients))
        figures = milliseconds("bystander", bystander.seconds)
        for name, crowd in (("poll", polls), ("list", lists)):
            figures |= milliseconds(name, crowd.seconds or [0]) | {f"{name}s": len(crowd.seconds)}
        statuses = polls.statuses + lists.statuses
        figures |= {"failed": statuses.total() - statuses["200"]}
        figures |= {"lost_leases": lost_leases(cluster)}
    print(json.dumps(figures))
    return 1 if figures["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
