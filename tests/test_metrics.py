"""Metrics, as a real Prometheus reads them with the configuration in deploy/."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import httpx
import pytest

import harrow

from .support import eventually, request, solve, strip, submit_endless_job

SAMPLES = Path(__file__).parents[1] / "deploy/prometheus"

PROMTOOL = shutil.which("promtool")


@pytest.fixture
def six():
    with harrow.LocalCluster(nodes=6, memory="64MiB", tls=True, instant_flops=0) as cluster:
        yield cluster


@pytest.fixture
def ask(six, tmp_path):
    """Starts Prometheus on the samples, with this cluster's addresses and shorter times."""
    config = (SAMPLES / "prometheus.yml").read_text().replace("30s", "500ms")
    config = re.sub(r"host(\d).example.org:7411", lambda node: six.addresses[int(node[1])], config)
    config = re.sub(r"( +)- url: .*\n", r"\g<0>\1  refresh_interval: 1s\n", config)
    (tmp_path / "prometheus.yml").write_text(config)
    rules = re.sub(r"for: \w+", "for: 0s", (SAMPLES / "alerts.yml").read_text())
    (tmp_path / "alerts.yml").write_text(rules)
    (tmp_path / "prometheus.token").write_text(six.client().issue_token("prometheus").token)
    shutil.copy(six.ca_file, tmp_path)
    ip, port = six.addresses[0].split(":")
    address = f"{ip.rsplit('.', 1)[0]}.100:{port}"

    def query(expression):
        """The value of each series."""
        try:
            url = f"http://{address}/api/v1/query"
            reply = httpx.get(url, params={"query": expression}, trust_env=False)
            found = reply.raise_for_status().json()["data"]["result"]
        except httpx.HTTPError:
            return []
        return [float(series["value"][1]) for series in found]

    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series"]
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=tmp_path) as process:
        yield query
        process.kill()


def test_every_page_needs_a_token_and_passes_promtool(cluster):
    for path in ("/metrics", "/metrics/cluster", "/metrics/targets"):
        assert request(cluster, "GET", path, headers={}).status_code == 401
    for path in ("/metrics", "/metrics/cluster"):
        page = request(cluster, "GET", path, node=7).raise_for_status().content
        assert re.search(rb"^harrow_(node_ready 1|cluster_voters 5)$", page, re.MULTILINE)
        if PROMTOOL:
            subprocess.run([PROMTOOL, "check", "metrics"], input=page, check=True)


@pytest.mark.skipif(not PROMTOOL, reason="`make deployment` installs Prometheus")
def test_prometheus_finds_the_nodes_and_follows_jobs_and_a_failure(six, ask):
    client = six.client()
    result = solve(client, strip(6, 20))
    eventually(lambda: ask("sum(harrow_node_ready)") == [6])
    eventually(lambda: ask("sum(harrow_node_jobs_total{event='done'})") == [1])
    assert ask("sum(harrow_node_flops_total)") == [pytest.approx(result.stats["flops"])]
    assert ask("count(harrow_node_memory_bytes > 0)") == [6]
    eventually(
        lambda: ask("harrow_cluster_voters") == [5] and not ask("ALERTS{severity='critical'}")
    )

    submit_endless_job(client)
    eventually(lambda: ask("harrow_cluster_jobs{state='running'}") == [1])
    [node] = [node for node in client.nodes() if not node.voter]
    os.kill(node.pid, signal.SIGTERM)
    eventually(lambda: ask(f"ALERTS{{alertname='HarrowNodeDown', node='{node.id}'}}"))
    eventually(lambda: ask("harrow_cluster_nodes{state='down'}") == [1])
