"""A second owner: a user's token that works, one that was revoked, and a client that pries."""

import time
from dataclasses import replace

from ..api import Api
from .clients import POLL_SECONDS, Client, Shared
from .requests import READ_SECONDS

USER = "guest"
# What docs/http-api.md promises.
REVOCATION_SECONDS = 3
SET_UP_SECONDS = 30


def issue_tokens(admin: Api) -> dict[str, Api]:
    """Before any fault. They are named `valid` and `revoked`, as in the history."""

    def ask(method: str, path: str) -> dict:
        reply = admin.send(next(iter(admin.addresses)), method, path, timeout=SET_UP_SECONDS)
        if not reply.ok:
            raise ConnectionError(f"{method} {path}: {reply}")
        return reply.json()

    tokens = {name: ask("POST", f"/v1/tokens?user={USER}") for name in ("valid", "revoked")}
    apis = {name: replace(admin, token=token["token"]) for name, token in tokens.items()}
    for node in admin.addresses:  # So that each has something to forget.
        apis["revoked"].send(node, "GET", "/v1/jobs", timeout=SET_UP_SECONDS)
    ask("DELETE", f"/v1/tokens/{tokens['revoked']['id']}")
    time.sleep(REVOCATION_SECONDS)
    return apis


def pry(shared: Shared, apis: dict[str, Api], node: str) -> None:
    """Asks this node for anyone's jobs, with either token, whatever has become of the node."""
    rng = Client(shared, f"prier-{node}").rng
    while not shared.over.wait(rng.uniform(0, 6 * POLL_SECONDS)):
        token = rng.choice(list(apis))
        path = rng.choice(["/v1/jobs", *(f"/v1/jobs/{job}" for job in list(shared.watched))])
        reply = apis[token].send(node, "GET", path, timeout=READ_SECONDS)
        jobs = reply.json().get("jobs", [reply.json()]) if reply.ok else []
        foreign = [job["id"] for job in jobs if job["owner"] != USER]
        shared.history.write("pry", node=node, token=token, status=reply.status, foreign=foreign)
