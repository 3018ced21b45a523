"""The cluster that a forecast is for: described by flags, or like one that has been measured."""

import argparse
import json
from pathlib import Path


def add_hardware_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("the cluster; rates are per second").add_argument
    add("--nodes", type=int, default=512)
    add("--memory", type=float, default=256e9, help="each node's cap, in bytes")
    add("--cores", type=int, default=64, help="of each node")
    add("--core-flops", type=float, default=40e9)
    add("--core-memory-rate", type=float, default=4e9, help="bytes, with all cores busy")
    add("--network-rate", type=float, default=12.5e9, help="bytes that a node exchanges, each way")
    add("--disk-rate", type=float, default=3e9)
    add("--rack-nodes", type=int, default=32, help="consecutive nodes that share a rack")
    add("--oversubscription", type=float, default=1, help="of a rack's uplink, such as 4 for 4:1")
    add("--like", type=Path, help="instead, the nodes and rates in `harrow nodes --json`")


def hardware_of(arguments: argparse.Namespace) -> dict:
    return _measured(arguments.like) if arguments.like else _described(arguments)


def _described(arguments: argparse.Namespace) -> dict:
    rates = {
        "flops_per_core": arguments.core_flops,
        "run_flops_per_core": arguments.core_flops,
        "memory_bytes_per_core": arguments.core_memory_rate,
        "network_bytes_per_node": arguments.network_rate,
        "network_bytes_per_link": arguments.network_rate,
        "disk_bytes_per_node": arguments.disk_rate,
        # As measured on machines of 8 cores: see journal/measurements/overlap.md.
        "network_load": 0.5,
    }
    return {
        "nodes": arguments.nodes,
        "hosts": arguments.nodes,
        "memory": int(arguments.memory),
        "threads": arguments.cores,
        "host_cores": arguments.cores,
        "rates": [rates],
        "rack_hosts": arguments.rack_nodes,
        "oversubscription": arguments.oversubscription,
    }


def _measured(file: Path) -> dict:
    nodes = json.loads(file.read_text())["nodes"]
    rates = {node["host"]: node["rates"] for node in nodes}
    return {
        "nodes": len(nodes),
        "hosts": len(rates),
        **{name: nodes[0][name] for name in ("memory", "threads", "host_cores")},
        "rates": list(rates.values()),
    }
