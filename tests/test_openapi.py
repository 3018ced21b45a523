"""docs/openapi.yaml describes what a real node does: all of it, and nothing else."""

import io
import json
import re
from pathlib import Path

import jsonschema
import numpy as np
import openapi_spec_validator
import pytest
import yaml

from .support import eventually, request, submit_endless_job

ROOT = Path(__file__).parents[1]
SPEC = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
OPERATIONS = {
    f"{method.upper()} {path}": operation
    for path, item in SPEC["paths"].items()
    for method, operation in item.items()
    if method != "parameters"
}
EVERY_OPTION = {
    "precision": "double",
    "probe": False,
    **{"name": "openapi", "owner": "openapi", "priority": -1, "tolerance": 1e-8, "verify": True},
    **{"path": [[0, 1]], "sliced_indices": ["a"], "min_slices": 2, "max_width": 9, "gang_size": 1},
    **{"planning_seconds": 0.1, "seed": 1, "objective": "flops", "reuse_plan": False},
    **{
        "symmetry": False,
        "whole_tensors": True,
        "atol": 1e-12,
        "atol_exp2": -3,
        "environments": False,
    },
}
# No job can have these beside the others.
SWEEP_OPTIONS = {
    **{"readings": [[1, 2], [2, 3]], "legend": [1.5], "eigenvalues": 2},
    **{"before": ["a"], "after": [1], "krylov_vectors": 20, "most_products": 500},
    "vectors": True,
}


def strict(part):
    """With references followed, and with no key allowed that the schema does not name."""
    if isinstance(part, list):
        return [strict(element) for element in part]
    if not isinstance(part, dict):
        return part
    if "$ref" in part:
        *_, kind, name = part["$ref"].split("/")
        return strict(SPEC["components"][kind][name])
    closed = {"additionalProperties": False} if "properties" in part else {}
    return closed | {key: strict(value) for key, value in part.items()}


class CheckedApi:
    """Checks each reply against its operation, and remembers which have succeeded."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.succeeded = set()

    def __call__(self, route, argument="", status=200, token=None, headers=None, **arguments):
        method, path = re.sub(r"\{\w+\}", argument, route).split()
        operation = strict(OPERATIONS[route])
        known = {parameter["name"] for parameter in operation.get("parameters", [])}
        assert {*arguments.get("params", {}), *(headers or {})} <= known
        headers = {"Authorization": f"Bearer {token or self.cluster.token}"} | (headers or {})
        reply = request(self.cluster, method, path, headers=headers, **arguments)
        assert reply.status_code == status, f"{route}: {reply.text}"
        ((kind, content),) = operation["responses"][str(status)]["content"].items()
        assert kind in ("*/*", reply.headers["content-type"].split(";")[0]), route
        if reply.is_success:
            self.succeeded.add(route)
        if "schema" not in content:
            return reply.content
        jsonschema.validate(reply.json(), content["schema"])
        return reply.json()


@pytest.fixture
def api(cluster):
    return CheckedApi(cluster)


def submission(**options):
    file = io.BytesIO()
    network = {"inputs": [["a", "b"], ["b", "a"]], "output": [], "size_dict": {"a": 2, "b": 2}}
    np.savez(file, network=json.dumps(network), t0=np.eye(2), t1=np.eye(2))
    return json.dumps(options).encode() + b"\n" + file.getvalue()


def test_the_document_is_valid():
    openapi_spec_validator.validate(SPEC)


def test_it_lists_exactly_the_routes_of_a_node(api):
    assert sorted(api("GET /v1")["routes"]) == sorted(OPERATIONS)


def test_it_lists_exactly_the_options_of_a_submission():
    schema = SPEC["components"]["schemas"]["Options"]
    parser = (ROOT / "src/prepare/submission.cc").read_text()
    understood = set(re.findall(r'option\.name == "(\w+)"', parser))
    assert understood == set(schema["properties"]) == set(EVERY_OPTION | SWEEP_OPTIONS)
    jsonschema.validate(EVERY_OPTION | SWEEP_OPTIONS, schema)


def test_just_the_operations_that_say_so_need_a_token(api):
    for route, operation in OPERATIONS.items():
        if operation.get("security") != []:
            api(route, "x", 401, token="wrong")


def use_jobs(api, client):
    body = submission(**EVERY_OPTION)
    id = api("POST /v1/jobs", content=body, headers={"Idempotency-Key": "openapi"})["id"]
    eventually(lambda: api("GET /v1/jobs/{id}", id, params={"wait": 10})["result"])
    assert len(api("GET /v1/jobs/{id}/result", id)) == 8
    assert api("GET /v1/jobs", params={"owner": "openapi", "name": "openapi", "state": "done"})
    api("POST /v1/jobs", status=400, content=submission(unknown=1))
    api("POST /v1/jobs", status=422, content=body, headers={"Harrow-SHA256": "0" * 64})

    running = submit_endless_job(client, gang_size=2).id
    try:
        eventually(lambda: api("GET /v1/jobs/{id}", running)["gangs"])
        api("GET /v1/jobs/{id}/result", running, 409)
        api("GET /v1/jobs", params={"mine": True, "since": 1, "brief": True})
        api("GET /v1/nodes")
        api("POST /v1/jobs/{id}/cancel", running)
    finally:
        api("DELETE /v1/jobs/{id}", running)
    api("GET /v1/jobs/{id}", running, 404)


def use_nodes(api):
    node = [node["id"] for node in api("GET /v1/nodes")["nodes"] if not node["voter"]][-1]
    for method in ("POST", "GET", "DELETE"):
        api(f"{method} /v1/nodes/{{id}}/drain", node)
    eventually(lambda: api("GET /v1/usage", params={"nodes": node})["usage"])
    for path in ("/v1", "/v1/health", "/metrics", "/metrics/cluster", "/metrics/targets", "/"):
        api(f"GET {path}")
    api("GET /v1/timesheet")
    api("GET /page/{file}", "index.html")


def use_tokens(api):
    issued = api("POST /v1/tokens", params={"user": "openapi", "note": "a test"})
    api("PUT /v1/quotas/{user}", "openapi", params={"jobs": 1, "upload_bytes": 10})
    api("GET /v1/quotas/{user}", "openapi", token=issued["token"])
    api("POST /v1/jobs", status=413, token=issued["token"], content=submission())
    api("GET /v1/tokens", status=403, token=issued["token"])
    api("DELETE /v1/tokens/{id}", issued["id"])
    (listed,) = api("GET /v1/tokens", params={"user": "openapi"})["tokens"]
    assert "token" not in listed


def test_every_operation_answers_as_described(api, client, tmp_path):
    use_jobs(api, client)
    use_nodes(api)
    use_tokens(api)
    for route in ("POST /v1/backup", "POST /v1/restore"):
        api(route, params={"folder": str(tmp_path)})
    api("POST /v1/reopen")
    assert api.succeeded == set(OPERATIONS)
