"""One attempt at one node, as docs/http-api.md describes it. Nothing is retried or hidden."""

import http.client
import json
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

    @staticmethod
    def discover(address: str, token: str) -> "Api":
        reply = Api({"": address}, token).send("", "GET", "/v1/nodes", timeout=30)
        if not reply.ok:
            raise ConnectionError(f"{address} does not list its nodes: {reply}")
        return Api({node["id"]: node["address"] for node in reply.json()["nodes"]}, token)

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
        connection = http.client.HTTPConnection(self.addresses[node], timeout=timeout)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        try:
            connection.request(method, path, body, headers)
            response = connection.getresponse()
            return Reply(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Reply(None, repr(error).encode())
        finally:
            connection.close()


def has_ended(job: dict) -> bool:
    return job["state"] in ("done", "failed", "cancelled")
