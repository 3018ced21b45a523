"""Runs a standard workload on a real cluster, checks every answer and prints its figures.

The figures are one line of JSON, the last. The exit code is 1 if any job failed or was wrong, or
if any node exceeded its memory cap.
"""

import argparse
import contextlib
import json
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import harrow

from .deaths import last_words
from .driver import Driver, generate, say
from .figures import Limit, job_figures, run_figures, zgemm_limit
from .multiples import multiplied
from .status import StatusWatch
from .statuses import recorded
from .sweep import Sweep
from .throttle import throttled
from .time_report import write_time_table
from .workloads.crowd import with_a_crowd
from .workloads.heavy import full_size_night, heavy_night, large_night
from .workloads.physical.night import physical_night
from .workloads.standard import NAMES, Workload, all_at_once, made_plain, only, standard_workload
from .workloads.symmetric.night import symmetric_night


class Cluster(NamedTuple):
    addresses: list[str]
    token: str | None
    logs: dict[str, str]  # By node, as far as they are known.
    ready_seconds: float | None = None  # If it was started here.


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="bench/run", description=__doc__)
    parser.add_argument("name", choices=[*NAMES, "heavy"])
    parser.add_argument("--seed", type=int, default=0)
    # These switches are off because published figures are for the frozen workloads
    # (journal/measurements/baseline.md). `--small` does a tenth of the work, for a quick
    # comparison. The others gain nothing as such: turn them on to time another form of the work.
    # journal/measurements/checked-night.md has `--plain` and `--verify`, and
    # journal/measurements/night-timed-again.md has `--real`.
    parser.add_argument("--small", action="store_true", help="the same widths, a tenth of the work")
    parser.add_argument("--plain", action="store_true", help="as a physicist would write it")
    parser.add_argument("--real", action="store_true", help="plain, and with every lattice real")
    parser.add_argument("--symmetric", action="store_true", help="a night with conserved charges")
    parser.add_argument("--physical", action="store_true", help="a night of physical states")
    parser.add_argument("--job", action="append", help="only the job of this name; repeatable")
    parser.add_argument(
        "--crowd", action="store_true", help="add quick jobs and a sweep to a night"
    )
    parser.add_argument("--verify", choices=["yes", "no"], help="submit with verify=True or False")
    parser.add_argument(
        "--probe", action=argparse.BooleanOptionalAction, help="submit with probe=True or False"
    )
    # For a full queue in place of a steady one. It was not timed
    # (journal/measurements/night-timed-again.md).
    parser.add_argument("--at-once", action="store_true", help="submit all jobs at the start")
    parser.add_argument("--times", type=float, default=1, help="a multiple or fraction of its jobs")
    parser.add_argument("--kills", type=int, help="kill this many busy nodes, evenly spaced")
    parser.add_argument("--lose-rack", action="store_true", help="kill a busy rack halfway")
    # To see what splitting and merging save (journal/decisions/checked-splits.md,
    # journal/decisions/real-norms.md).
    parser.add_argument(
        "--whole-tensors", action="store_true", help="split no gate, and merge no norm"
    )
    # For comparisons: a symmetric workload is then many times slower
    # (journal/decisions/sector-tiles.md).
    parser.add_argument("--no-symmetry", action="store_true", help="submit with symmetry=False")
    parser.add_argument("--timeout", type=float, default=7200, help="seconds for all the jobs")
    parser.add_argument("--jobs-file", type=Path, help="write each job's figures here, as JSON")
    parser.add_argument("--time-table", type=Path, help="write here where the time went")
    parser.add_argument("--statuses", type=Path, help="record all statuses here, each second")
    parser.add_argument("--limit", type=float, help="the cluster's zgemm limit in GFlop/s")
    parser.add_argument("--link-rate", type=float, help="a host's MB/s, as bench.links measures")

    heavy = parser.add_argument_group("forms of the heavy night, beside --physical")
    heavy.add_argument("--length", type=float, default=1, help="a multiple of rows and cycles")
    size = heavy.add_mutually_exclusive_group()
    size.add_argument("--narrower", action="store_true", help="to rehearse on one host")
    size.add_argument("--large", action="store_true", help="for nodes of 4 GiB")
    size.add_argument("--full-size", action="store_true", help="48 jobs, for 500 hosts")

    own = parser.add_argument_group("a new cluster on this host; by default the workload's own")
    own.add_argument("--nodes", type=int)
    own.add_argument("--racks", type=int, help="divide them into this many")
    own.add_argument("--memory", help="each node's cap, such as 128MiB")
    own.add_argument("--threads", type=int, help="for computing, on each node")
    own.add_argument("--checkpoint-seconds", type=float)
    own.add_argument("--tcp-only", action="store_true", help="nodes talk as if they were apart")
    own.add_argument("--slow", type=float, help="make one node this many times as slow")

    running = parser.add_argument_group("or a running cluster, which only --kills will harm")
    running.add_argument("--dir", type=Path, help="as given to `harrow up`")
    running.add_argument("--address", help="HOST:PORT[,...]")
    running.add_argument("--token-file", type=Path, help="the administrator's, with --address")
    arguments = parser.parse_args()
    own_states = arguments.large or arguments.full_size
    if arguments.name == "heavy":
        others = arguments.small or arguments.symmetric or arguments.crowd
        if others or arguments.plain or arguments.real:
            parser.error("the heavy night has no --small, --symmetric, --crowd, --plain or --real")
        if arguments.physical and own_states:
            parser.error("--large and --full-size have no form with --physical")
    elif own_states or arguments.narrower or arguments.length != 1:
        parser.error("--narrower, --large, --full-size and --length are forms of the heavy night")
    elif arguments.name != "night" and (
        arguments.symmetric or arguments.physical or arguments.crowd
    ):
        parser.error("--symmetric, --physical and --crowd are forms of the night")
    if arguments.physical and (arguments.symmetric or arguments.plain or arguments.real):
        parser.error("--physical has its own values, so it takes no --symmetric, --plain or --real")
    if arguments.lose_rack and (arguments.dir or arguments.address or (arguments.racks or 0) < 3):
        parser.error("--lose-rack needs a new cluster with three --racks or more")
    return arguments


def one_node_slowed(cluster: harrow.LocalCluster, factor: float | None):
    if not factor:
        return contextlib.nullcontext()
    with cluster.client() as client:
        return throttled(min(client.nodes(), key=lambda node: node.voter), factor)


def logs_of(layout: dict[str, Any]) -> dict[str, str]:
    return {node["id"]: node["log"] for node in layout["nodes"]}


@contextlib.contextmanager
def open_cluster(arguments: argparse.Namespace, workload: Workload) -> Iterator[Cluster]:
    if arguments.dir:
        layout = json.loads((arguments.dir / "cluster.json").read_text())
        secret = Path(layout["token_file"]).read_text().strip()
        yield Cluster(layout["addresses"], secret, logs_of(layout))
    elif arguments.address:
        token = arguments.token_file and arguments.token_file.read_text().strip()
        yield Cluster(arguments.address.split(","), token, {})
    else:
        nodes, memory = arguments.nodes or workload.nodes, arguments.memory or workload.memory
        say(f"starting {nodes} nodes of {memory}")
        began = time.monotonic()
        with harrow.LocalCluster(
            nodes,
            memory,
            threads=arguments.threads,
            checkpoint_seconds=arguments.checkpoint_seconds or workload.checkpoint_seconds,
            **({"tcp_only": True} if arguments.tcp_only else {}),  # Older commits lack it.
            **({"racks": arguments.racks} if arguments.racks else {}),
        ) as cluster:
            ready_seconds = round(time.monotonic() - began, 2)
            with one_node_slowed(cluster, arguments.slow):
                yield Cluster(
                    cluster.addresses, cluster.token, logs_of(cluster.layout), ready_seconds
                )


def kill_times(arguments: argparse.Namespace, workload: Workload) -> tuple[float, ...]:
    if arguments.kills is not None:
        return tuple((kill + 1) / (arguments.kills + 2) for kill in range(arguments.kills))
    return () if arguments.dir or arguments.address else workload.kill_at


def named_workload(arguments: argparse.Namespace) -> Workload:
    if arguments.large:
        return large_night(arguments.length)
    if arguments.full_size:
        return full_size_night(arguments.seed, arguments.length)
    if arguments.name == "heavy":
        return heavy_night(arguments.seed, arguments.length, arguments.narrower, arguments.physical)
    if arguments.symmetric:
        return symmetric_night(arguments.seed, arguments.small)
    if arguments.physical:
        return physical_night(arguments.seed, arguments.small)
    return standard_workload(arguments.name, arguments.seed, arguments.small)


def chosen_workload(arguments: argparse.Namespace) -> Workload:
    workload = named_workload(arguments)
    if arguments.plain or arguments.real:
        workload = made_plain(workload, all_real=arguments.real)
    if arguments.job:
        workload = only(workload, arguments.job)
    workload = multiplied(workload, arguments.times)
    if arguments.crowd:
        workload = with_a_crowd(workload, arguments.seed, arguments.small)
    return all_at_once(workload) if arguments.at_once else workload


def job_options(arguments: argparse.Namespace) -> dict[str, bool]:
    """Only those that were asked for, so that any commit runs with its own defaults."""
    options = {"whole_tensors": True} if arguments.whole_tensors else {}
    options |= {} if arguments.probe is None else {"probe": arguments.probe}
    options |= {"symmetry": False} if arguments.no_symmetry else {}
    return options | ({"verify": arguments.verify == "yes"} if arguments.verify else {})


def main() -> int:
    arguments = parse_arguments()
    try:
        workload = chosen_workload(arguments)
    except ValueError as error:
        sys.exit(f"bench/run: {error}")
    entries = generate(workload, arguments.seed)
    sweep = Sweep(workload.samples, arguments.seed) if workload.samples else None
    limit = Limit(arguments.limit * 1e9) if arguments.limit else zgemm_limit()
    # The heavy night's faults are made from outside, and may be a power loss of all hosts.
    patience = {"patience": 600} if arguments.name == "heavy" else {}
    # Closing the client ends the driver's threads, should the run be interrupted.
    with (
        open_cluster(arguments, workload) as cluster,
        harrow.connect(cluster.addresses, cluster.token, **patience) as client,
        recorded(arguments.statuses, cluster.addresses, cluster.token),
    ):
        nodes = [node for node in client.nodes() if node.alive]
        status = StatusWatch(cluster.addresses, cluster.token)
        driver = Driver(client, entries, arguments.timeout, status, **job_options(arguments))
        lose_rack_at = (0.5,) if arguments.lose_rack else ()
        run = driver.run(kill_times(arguments, workload), arguments.seed, sweep, lose_rack_at)
        for report in last_words(run, cluster.logs):
            say(report)
        if arguments.time_table:
            link_rate = arguments.link_rate and arguments.link_rate * 1e6
            write_time_table(arguments.time_table, run, client, cluster.token, limit, link_rate)

    for failure in run.failures():
        say(f"FAILED: {failure}")
    if arguments.jobs_file:
        arguments.jobs_file.write_text(json.dumps(list(map(job_figures, entries)), indent=1))
    setting = {
        "workload": arguments.name,
        "seed": arguments.seed,
        "small": arguments.small,
        "plain": arguments.plain or arguments.real,
        "real": arguments.real,
        "symmetric": arguments.symmetric,
        "physical": arguments.physical,
        "narrower": arguments.narrower,
        "large": arguments.large,
        "full_size": arguments.full_size,
        "length": arguments.length,
        "only_jobs": arguments.job,
        "crowd": arguments.crowd,
        "verify": arguments.verify,
        "at_once": arguments.at_once,
        "times": arguments.times,
        "whole_tensors": arguments.whole_tensors,
        "no_symmetry": arguments.no_symmetry,
        "tcp_only": arguments.tcp_only,
        "nodes": len(nodes),
        "cap_bytes": max(node.memory for node in nodes),
        "threads": max(node.threads for node in nodes),
        "ready_seconds": cluster.ready_seconds,
    }
    print(json.dumps(setting | run_figures(run, limit)))
    return 1 if run.failures() else 0


if __name__ == "__main__":
    sys.exit(main())
