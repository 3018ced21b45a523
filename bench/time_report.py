"""Gathers what time_table.py needs from a run that has ended, while its cluster is still up."""

import json
from dataclasses import asdict
from pathlib import Path

import harrow

from .driver import Entry, Run
from .figures import Limit
from .time_table import Hardware, TimedJob, time_table
from .timesheets import read_timesheets


def hardware_of(nodes: list[harrow.Node], limit: Limit, link_rate: float | None) -> Hardware:
    """Nodes that share a host share its cores, so only `limit` can tell their rate.

    `link_rate` is a host's bytes a second. Without it, the nodes' own probe is trusted.
    """
    hosts = len({node.host for node in nodes})
    measured = [node for node in nodes if node.rates.get("network_bytes_per_node")]
    given = hosts * link_rate if link_rate else None
    if hosts == 1 or not measured:
        return Hardware(len(nodes), limit.flops_per_second, given)
    scale = len(nodes) / len(measured)
    flops = scale * sum(node.threads * node.rates["flops_per_core"] for node in measured)
    links = given or scale * sum(node.rates["network_bytes_per_node"] for node in measured)
    return Hardware(len(nodes), flops if hosts == len(nodes) else limit.flops_per_second, links)


def timed(entry: Entry, nodes: int) -> TimedJob:
    stats, status = entry.result.stats, entry.job.status()
    return TimedJob(
        entry.job.id,
        entry.recipe.name,
        entry.submitted,
        entry.accepted,
        entry.answered,
        stats.flops,
        stats.bytes_sent,
        stats.recoveries,
        min(status.plan.gang_size * max(status.slices_total, stats.runs), nodes),
    )


def write_time_table(
    path: Path,
    run: Run,
    client: harrow.Client,
    token: str | None,
    limit: Limit,
    link_rate: float | None = None,
) -> None:
    """The figures behind the table go beside it, as JSON."""
    nodes = [node for node in client.nodes() if node.alive]
    jobs = [timed(entry, len(nodes)) for entry in run.entries if entry.result is not None]
    if not jobs:
        return
    sheets = read_timesheets(nodes, token, run.started_at)
    hardware = hardware_of(nodes, limit, link_rate)
    path.write_text(time_table(jobs, sheets, hardware, run.status.seconds if run.status else []))
    figures = {
        "hardware": asdict(hardware),
        "rates": {node.id: node.rates for node in nodes},
        "jobs": list(map(asdict, jobs)),
        "stints": [asdict(stint) for sheet in sheets.values() for stint in sheet],
    }
    path.with_name(path.name + ".json").write_text(json.dumps(figures))
