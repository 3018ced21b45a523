"""Gets a request served by some node, moving on from those that are dead, paused or cut off.

Every request is safe to repeat, so any doubt about a node is settled by asking another.
"""

import concurrent.futures
import dataclasses
import math
import random
import ssl
import threading
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

import httpx

from .errors import HarrowError, NotFound, Refused, Unauthorized, Unavailable
from .tls import is_untrusted, require_loopback, trusting

# A paused node raises no error, so silence must count as one. The time allowed grows with each
# failed attempt, in case the cluster is only busy.
FIRST_TIMEOUT_SECONDS = 3
LONGEST_TIMEOUT_SECONDS = 12
# How long a node that failed us is tried last.
BACKOFF_SECONDS = 30
# How long the other nodes of its host are avoided, if it was silent and most nodes are elsewhere.
# Each node of a dead machine would otherwise cost a timeout of its own, again and again.
SILENT_HOST_SECONDS = 300
# Attempts made one after the other, before the first pause between them.
EAGER_ATTEMPTS = 4
LONGEST_PAUSE_SECONDS = 0.5
# While a node plans a submission, it is asked this often whether it is still there.
PROBE_SECONDS = 2

# Our own, so that a user's seeded sequence is neither disturbed nor followed.
_RANDOM = random.SystemRandom()

Answer = TypeVar("Answer")


class _Busy(Unavailable):
    """The node is well, but it or the cluster is busy with other submissions."""


class _Silent(Unavailable):
    """The node did not answer in time."""


class _Untrusted(Unavailable):
    """What answered is no node of our cluster, as far as we can tell. It was told nothing."""


_ERROR_BY_STATUS = {
    400: Refused,
    401: Unauthorized,
    403: Unauthorized,
    404: NotFound,
    413: Refused,
    422: Unavailable,
    429: _Busy,
    503: Unavailable,
}


@dataclasses.dataclass
class Habit:
    """Keeps a series of requests to one node, for as long as that serves them."""

    address: str | None = None


class Connection:
    """The nodes that we know of, and which of them to try first. For any number of threads."""

    def __init__(
        self,
        addresses: Iterable[str],
        token: str,
        patience: float,
        ca_file: str | Path | None = None,
    ):
        self._scheme = "https" if ca_file else "http"
        self._patience = patience
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"} if token else {},
            limits=httpx.Limits(max_connections=None, max_keepalive_connections=16),
            trust_env=False,
            verify=trusting(ca_file),
        )
        self._lock = threading.Lock()
        self._backoff_until = dict.fromkeys(addresses, 0.0)  # By address.
        self._avoided_until: dict[str, float] = {}  # By host.
        if not ca_file:
            require_loopback(self._backoff_until)

    def close(self) -> None:
        self._http.close()

    def learn(self, alive_by_address: dict[str, bool]) -> None:
        with self._lock:
            for address, alive in alive_by_address.items():
                self._backoff_until.setdefault(address, 0.0)
                if not alive:
                    self._backoff_until[address] = time.monotonic() + BACKOFF_SECONDS

    def call(
        self,
        method: str,
        path: str,
        patience: float | None = None,
        habit: Habit | None = None,
        **params: Any,
    ) -> Any:
        """A request with no body, and its JSON. The node may take `params["wait"]` seconds more."""

        def attempt(address: str, timeout: float) -> Any:
            timeouts = httpx.Timeout(timeout, read=timeout + params.get("wait", 0))
            return self.send(method, address, path, timeout=timeouts, params=params).json()

        return self.on_any_node(attempt, patience, habit)

    def on_any_node(
        self,
        attempt: Callable[[str, float], Answer],
        patience: float | None = None,
        habit: Habit | None = None,
    ) -> Answer:
        """Calls `attempt(address, timeout)` until it does not raise Unavailable.

        Patience runs from the first failure, since a submission may rightly have taken long before
        its node failed. Only the caller's own `patience` runs from now.
        """
        latest = math.inf if patience is None else time.monotonic() + patience
        deadline, timeout = math.inf, FIRST_TIMEOUT_SECONDS
        patience = self._patience if patience is None else min(patience, self._patience)
        untrusted = set()
        habit = habit or Habit()
        attempts = 0
        while True:
            attempts += 1
            address = habit.address = self._choose(habit.address if attempts == 1 else None)
            try:
                return attempt(address, timeout)
            except Unavailable as error:
                # One impostor is no reason to give up. If all seem so, the mistake is ours.
                if isinstance(error, _Untrusted):
                    untrusted.add(address)
                    if len(untrusted) == len(self._backoff_until):
                        raise Unauthorized(f"{error}; check ca_file") from None
                deadline = min(deadline, time.monotonic() + patience, latest)
                if not isinstance(error, _Busy):
                    self.learn({address: False})
                    timeout = min(timeout + 1, LONGEST_TIMEOUT_SECONDS)
                if isinstance(error, _Silent):
                    self._avoided_until[_host_of(address)] = time.monotonic() + SILENT_HOST_SECONDS
                if time.monotonic() >= deadline:
                    raise Unavailable(f"no node served in {patience:.0f} s; {error}") from None
            if attempts >= EAGER_ATTEMPTS:
                time.sleep(_RANDOM.random() * min(0.01 * attempts, LONGEST_PAUSE_SECONDS))

    def send(self, method: str, address: str, path: str, **arguments: Any) -> httpx.Response:
        """One attempt at one node."""
        base = address if "://" in address else f"{self._scheme}://{address}"
        try:
            response = self._http.request(method, base + path, **arguments)
        except (httpx.TransportError, ssl.SSLError) as error:
            raise _kind_of(error)(f"{address}: {error or type(error).__name__}") from None
        if response.is_success:
            return response
        kind = _ERROR_BY_STATUS.get(response.status_code, HarrowError)
        sentence = _sentence(response)
        names_node = kind in (Unavailable, _Busy, HarrowError)
        raise kind(f"{address}: {sentence}" if names_node else sentence)

    def while_healthy(self, address: str, timeout: float, request: Callable[[], Answer]) -> Answer:
        """Waits for a request that may rightly take long, but only while its node shows life."""
        future: concurrent.futures.Future[Answer] = concurrent.futures.Future()

        def run() -> None:
            try:
                future.set_result(request())
            except Exception as error:
                future.set_exception(error)

        # Not an executor's thread: one left waiting on a paused node must not delay our exit.
        threading.Thread(target=run, daemon=True).start()
        while not concurrent.futures.wait([future], PROBE_SECONDS).done:
            try:
                self.send("GET", address, "/v1/health", timeout=timeout)
            except Unavailable:
                if not future.done():
                    raise
        return future.result()

    def _choose(self, usual: str | None) -> str:
        """A node that has not failed lately, the usual one first; else the first to be let back."""
        now = time.monotonic()
        with self._lock:
            if usual and self._backoff_until[usual] <= now:
                return usual
            trusted = [address for address, until in self._backoff_until.items() if until <= now]
            if trusted:
                return _RANDOM.choice(self._on_sound_hosts(trusted, now))
            return min(self._backoff_until, key=self._backoff_until.__getitem__)

    def _on_sound_hosts(self, addresses: list[str], now: float) -> list[str]:
        sound = [one for one in addresses if self._avoided_until.get(_host_of(one), 0) <= now]
        return sound if 2 * len(sound) >= len(addresses) else addresses


def _host_of(address: str) -> str:
    return address.rpartition(":")[0]


def _kind_of(error: Exception) -> type[Unavailable]:
    if isinstance(error, httpx.TimeoutException):
        return _Silent
    return _Untrusted if is_untrusted(error) else Unavailable


def _sentence(response: httpx.Response) -> str:
    try:
        return str(response.json()["error"])
    except (ValueError, KeyError, TypeError):
        return f"HTTP status {response.status_code}"
