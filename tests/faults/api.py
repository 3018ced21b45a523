"""One attempt at one node, as docs/http-api.md describes it. Nothing is retried or hidden."""

import functools
import http.client
import json
import ssl
from dataclasses import dataclass
from typing import Any


@dataclass(frozen=True)
class Reply:
    status: int | None  # None: the connection broke or timed out, so the outcome is unknown.
    body: bytes

    @property
    def ok(self) -> bool:
        return self.status == 200

    def json(self) -> Any:
        return json.loads(self.body)


@dataclass(frozen=True)
class Api:
    addresses: dict[str, str]  # By node id.
    token: str
    ca_file: str = ""  # Empty for a cluster that speaks plain HTTP.

    @staticmethod
    def discover(address: str, token: str, ca_file: str = "") -> "Api":
        reply = Api({"": address}, token, ca_file).send("", "GET", "/v1/nodes", timeout=30)
        if not reply.ok:
            raise ConnectionError(f"{address} does not list its nodes: {reply}")
        return Api({node["id"]: node["address"] for node in reply.json()["nodes"]}, token, ca_file)

    def send(
        self,
        node: str,
        method: str,
        path: str,
        *,
        timeout: float,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
    ) -> Reply:
        connection = self._connection(self.addresses[node], timeout)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return Reply(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Reply(None, repr(error).encode())
        finally:
            connection.close()

    def _connection(self, address: str, timeout: float) -> http.client.HTTPConnection:
        if not self.ca_file:
            return http.client.HTTPConnection(address, timeout=timeout)
        return http.client.HTTPSConnection(address, timeout=timeout, context=_trust(self.ca_file))


@functools.cache
def _trust(ca_file: str) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


def needs_a_plan(status: dict) -> bool:
    return "is being planned again" in (status["reason"] or "")


def follows_its_cluster(status: dict) -> bool:
    return "is being planned again, for the" in (status["reason"] or "")


def has_ended(job: dict) -> bool:
    return job["state"] in ("done", "failed", "cancelled")
