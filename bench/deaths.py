"""What nodes last wrote if they died unbidden, since their logs go when their cluster does."""

from pathlib import Path

from .driver import Run
from .memory import on_this_host

LAST_LINES = 100


def last_words(run: Run, logs: dict[str, str]) -> list[str]:
    """One report for each node that has ended, though the run did not kill it. `logs` is by id."""
    killed = {node.id for node in run.killed}
    reports = []
    for node in run.memory.nodes:
        if node.id in logs and node.id not in killed and not on_this_host(node):
            lines = Path(logs[node.id]).read_text(errors="replace").splitlines()[-LAST_LINES:]
            reports.append("\n  ".join([f"node {node.id} died unbidden; its log ends:", *lines]))
    return reports
