"""Shows what the nodes logged when a test fails, since their folders go with their cluster."""

from collections.abc import Generator
from pathlib import Path

import pytest

import harrow

LINES = 60


def last_lines(cluster: harrow.LocalCluster) -> str:
    logs = [Path(node["log"]) for node in cluster.layout["nodes"]]
    texts = [log.read_text(errors="replace") for log in logs if log.is_file()]
    # By date. Lines without one, such as the reason for an exit, come last.
    lines = [line for text in texts for line in text.splitlines()]
    lines.sort(key=lambda line: line if line[:4].isdigit() else "~")
    return "\n".join(line[:300] for line in lines[-LINES:])


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(
    item: pytest.Item,
) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    cluster = (getattr(item, "funcargs", None) or {}).get("cluster")
    if report.failed and isinstance(cluster, harrow.LocalCluster) and cluster.directory.exists():
        report.sections.append(("The nodes' logs", last_lines(cluster)))
    return report
