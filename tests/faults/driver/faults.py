"""The kinds of fault. Each harms one node, and returns what heals it."""

import random
import signal
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import dataclass

from bench.throttle import throttled

from ..host.cluster import Cluster, Node
from ..host.network import ALL_PORTS, ETCD_PORTS, NODE_PORT
from .view import ASK_SECONDS, wait_for

Heal = Callable[[], None]
# As long as a cluster may take to serve again.
OPERATOR_SECONDS = 60


@dataclass
class Blow:
    cluster: Cluster
    victim: str
    victims: list[str]  # Of the same fault.
    partner: str  # The other end, where only one link fails.
    rng: random.Random
    note: Callable[..., None]  # Adds details to the fault log.

    @property
    def node(self) -> Node:
        return self.cluster.nodes[self.victim]

    @property
    def others(self) -> list[str]:
        return [name for name in self.cluster.nodes if name != self.victim]

    @property
    def inward(self) -> str:
        return self.cluster.network.between(self.others, [self.victim])

    @property
    def outward(self) -> str:
        return self.cluster.network.between([self.victim], self.others)

    def rules(self, *rules: str) -> Heal:
        self.cluster.network.add(list(rules))
        return lambda: self.cluster.network.remove(list(rules))


def kill(blow: Blow) -> Heal:
    blow.node.kill()
    blow.node.disk.remember()
    return blow.node.restart


def terminate(blow: Blow) -> Heal:
    blow.note(exit_code=blow.node.terminate())
    return blow.node.restart


def pause(blow: Blow) -> Heal:
    blow.node.signal(signal.SIGSTOP)
    return lambda: blow.node.signal(signal.SIGCONT)


def throttle(blow: Blow) -> Heal:
    """It keeps its lease, but computes at a fraction of its speed."""
    factor = blow.rng.choice([3, 10])
    blow.note(factor=factor)
    stack = ExitStack()
    stack.enter_context(throttled(blow.node, factor))
    return stack.close


def drain(blow: Blow) -> Heal:
    """No failure, but it takes a node away as one does."""

    def tell(method: str) -> None:
        def attempt() -> bool:
            path, node = f"/v1/nodes/{blow.victim}/drain", blow.rng.choice(blow.others)
            return blow.cluster.api.send(node, method, path, timeout=ASK_SECONDS).ok

        if not wait_for(attempt, OPERATOR_SECONDS):
            raise RuntimeError(f"no node took {method} for the drain of {blow.victim}")

    tell("POST")
    return lambda: tell("DELETE")


def vanish(blow: Blow) -> Heal:
    """Dies without closing its connections, as a machine does."""
    reconnect, restart = isolate(blow), kill(blow)

    def heal() -> None:
        reconnect()
        restart()

    return heal


def isolate(blow: Blow) -> Heal:
    return blow.rules(f"{blow.inward} drop", f"{blow.outward} drop")


def one_way(blow: Blow) -> Heal:
    """Its packets are lost in one direction."""
    return blow.rules(f"{blow.rng.choice([blow.inward, blow.outward])} drop")


def one_way_calls(blow: Blow) -> Heal:
    """It can call others but not be called, or the reverse."""
    direction = blow.rng.choice([blow.inward, blow.outward])
    blow.note(direction=direction)
    return blow.rules(f"{direction} tcp dport {ALL_PORTS} drop")


def cut_link(blow: Blow) -> Heal:
    blow.note(partner=blow.partner)
    ends = [blow.victim], [blow.partner]
    directions = [ends, ends[::-1]][: blow.rng.choice([1, 2])]
    return blow.rules(*(f"{blow.cluster.network.between(*pair)} drop" for pair in directions))


def cut_ledger(blow: Blow) -> Heal:
    """It goes on computing and storing, but loses its lease."""
    return blow.rules(
        *(f"{way} tcp dport {ETCD_PORTS} drop" for way in (blow.inward, blow.outward))
    )


def cut_all_but_ledger(blow: Blow) -> Heal:
    """It keeps its lease, and so looks alive."""
    return blow.rules(*(f"{way} tcp dport {NODE_PORT} drop" for way in (blow.inward, blow.outward)))


def damage_wire(blow: Blow) -> Heal:
    """Overwrites a byte in some packets. A virtual link does not verify TCP's checksum."""
    per_thousand = blow.rng.choice([2, 20, 100])
    blow.note(per_thousand=per_thousand)
    return blow.rules(
        *(
            f"{way} meta l4proto tcp meta length > {offset + 20} "
            f"numgen random mod 1000 < {per_thousand} @th,{8 * offset},8 set 0x55"
            for way in (blow.inward, blow.outward)
            for offset in (blow.rng.randrange(60, 120), blow.rng.randrange(120, 250))
        )
    )


def lose_large_packets(blow: Blow) -> Heal:
    """As a switch port with the wrong MTU does."""
    return blow.rules(*(f"{way} meta length > 1400 drop" for way in (blow.inward, blow.outward)))


def lose_some_packets(blow: Blow) -> Heal:
    percent = blow.rng.choice([5, 25, 40])
    blow.note(percent=percent)
    return blow.rules(
        *(f"{way} numgen random mod 100 < {percent} drop" for way in (blow.inward, blow.outward))
    )


def crawl(blow: Blow) -> Heal:
    """Its link carries 100 kB/s, and drops the rest."""
    return blow.rules(
        *(f"{way} limit rate over 100 kbytes/second drop" for way in (blow.inward, blow.outward))
    )


def wipe(blow: Blow) -> Heal:
    blow.node.kill()
    blow.node.disk.wipe()
    return blow.node.restart


def roll_back(blow: Blow) -> Heal:
    """It returns with its disk as it was when it was last killed, or when the cluster began."""
    blow.node.kill()
    blow.node.disk.roll_back()
    return blow.node.restart


def put_back_copy(blow: Blow) -> Heal:
    """The same, but the node can tell that its folder is a copy."""
    blow.node.kill()
    blow.node.disk.put_back_copy()
    return blow.node.restart


def corrupt(blow: Blow) -> Heal:
    """It returns with damage anywhere on its disk."""
    blow.node.kill()
    disk = blow.node.disk
    files = disk.corrupt(disk.data, blow.rng.choice([0.3, 1]), blow.rng)
    blow.note(files=[file for file in files if not file.startswith("store")])
    return blow.node.restart


def rot(blow: Blow) -> Heal:
    """Every file of its store is damaged while it runs."""
    blow.node.disk.corrupt(blow.node.disk.store, 1, blow.rng)
    return lambda: None


def rot_ledger(blow: Blow) -> Heal:
    """Its etcd member's database is damaged while it runs."""
    blow.node.disk.scramble_ledger(blow.rng)
    return lambda: None


def split(blow: Blow) -> Heal:
    """It is cut from all but the other victims of this fault."""
    rest = [name for name in blow.others if name not in blow.victims]
    between = blow.cluster.network.between
    return blow.rules(
        f"{between([blow.victim], rest)} drop", f"{between(rest, [blow.victim])} drop"
    )


def fill(blow: Blow) -> Heal:
    disk = blow.node.disk
    disk.fill(disk.data)
    disk.fill(disk.store)

    def heal() -> None:
        disk.make_room(disk.data)
        disk.make_room(disk.store)

    return heal


def fill_store(blow: Blow) -> Heal:
    blow.node.disk.fill(blow.node.disk.store)
    return lambda: blow.node.disk.make_room(blow.node.disk.store)


def shrink_store(blow: Blow) -> Heal:
    """It has room for some files, and not for others."""
    disk, room = blow.node.disk, blow.rng.choice([2, 8, 24]) << 20
    blow.note(room=room)
    disk.leave_room(disk.store, room)
    return lambda: disk.make_room(disk.store)


Fault = Callable[[Blow], Heal]

OF_PROCESSES = [kill, pause, vanish]
OF_LINKS = [isolate, one_way, one_way_calls, cut_link, cut_ledger, cut_all_but_ledger, damage_wire]
OF_LOSSY_LINKS = [lose_large_packets, lose_some_packets, crawl]
OF_DISKS = [wipe, roll_back, corrupt, rot, fill]
