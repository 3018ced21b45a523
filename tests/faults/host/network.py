"""Each node has a network namespace, and all its packets, etcd's too, are routed through ours.

Rules apply only between nodes. Clients reach even a node that is cut off, and so can catch it
giving a stale answer.
"""

import contextlib
from collections.abc import Iterable, Iterator
from pathlib import Path

from .namespaces import run

ROUTER = "10.91.255.1"
# Nodes tell strangers apart by address, so hostile clients have their own.
HOSTILE_ADDRESS = "10.91.255.2"
PORT = 7411
NODE_PORT = f"{{ {PORT} }}"
ETCD_PORTS = f"{{ {PORT + 1000}, {PORT + 2000} }}"
ALL_PORTS = f"{{ {PORT}, {PORT + 1000}, {PORT + 2000} }}"


class Network:
    def __init__(self, nodes: list[str]):
        self.ips = {node: f"10.91.0.{number + 1}" for number, node in enumerate(nodes)}
        self._rules: list[str] = []
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        run("ip", "link", "set", "lo", "up")
        for address in (ROUTER, HOSTILE_ADDRESS):
            run("ip", "address", "add", address, "dev", "lo")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for node, ip in self.ips.items():
            _connect(node, ip)

    def inside(self, node: str, command: list[str]) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{node}", *command]

    def between(self, senders: Iterable[str], receivers: Iterable[str]) -> str:
        """The start of a rule."""
        sources, destinations = (", ".join(map(self.ips.get, n)) for n in (senders, receivers))
        return f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }}"

    def add(self, rules: list[str]) -> None:
        self._rules += rules
        self._load()

    def remove(self, rules: list[str]) -> None:
        for rule in rules:
            self._rules.remove(rule)
        self._load()

    @contextlib.contextmanager
    def slowed(self, bytes_per_second: int, only: list[str] | None = None) -> Iterator[None]:
        """Caps what each node sends. The excess waits in one long queue, and nothing is dropped."""
        for node in only or self.ips:
            shaping = f"rate {bytes_per_second}bps burst 128kb limit 64mb".split()
            run("tc", "-netns", node, "qdisc", "add", "dev", "eth0", "root", "tbf", *shaping)
        yield
        for node in only or self.ips:
            run("tc", "-netns", node, "qdisc", "delete", "dev", "eth0", "root")

    def use_congestion_control(self, name: str) -> None:
        """For the connections that nodes make from now on, and the ports that they open."""
        command = ["sh", "-c", f"echo {name} > /proc/sys/net/ipv4/tcp_congestion_control"]
        for node in self.ips:
            run(*self.inside(node, command))

    def bytes_sent(self) -> int:
        """By all nodes together."""
        rows = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()]
        return sum(int(row[1]) for row in rows if row[0].startswith("to-"))

    def _load(self) -> None:
        chain = "\n".join(["type filter hook forward priority 0;", *self._rules])
        table = f"flush ruleset\ntable ip faults {{\nchain forward {{\n{chain}\n}}\n}}\n"
        run("nft", "-f", "-", input=table)


def _connect(node: str, ip: str) -> None:
    outside = f"""netns add {node}
        link add name to-{node} type veth peer name eth0 netns {node}
        link set to-{node} up
        route add {ip} dev to-{node} src {ROUTER}
    """
    inside = f"""link set lo up
        link set eth0 up
        address add {ip} dev eth0
        route add default via {ROUTER} dev eth0 onlink
    """
    run("ip", "-batch", "-", input=outside)
    run("ip", "-netns", node, "-batch", "-", input=inside)
