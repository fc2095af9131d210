"""The network settings of one of many hosts: congestion control, MTU and each process's link.

The processes of a host share its address. Each therefore runs with a group id of its own, for which
source NAT selects a block of ports, and traffic control classifies both directions by local port.
The queues are on `ifb` devices: like a router's, they do not slow the sending socket down.
"""

import contextlib
import json
from collections.abc import Iterator
from dataclasses import dataclass

from testbed.errors import RunError
from testbed.plan import Link, Plan
from testbed.system import run_program

TABLE_NAME = "testbed_links"
ROUTING_TABLE = 7400
UPLINK_DEVICE = "testbed-up"
DOWNLINK_DEVICE = "testbed-down"
FIRST_GROUP_ID = 20000
FIRST_SOURCE_PORT = 61440
"""Above the ephemeral ports, so that other programs share no link."""
SOURCE_PORT_COUNT = 4096
MIN_QUEUE_PACKET_COUNT = 10


@dataclass(frozen=True)
class ShapedProcess:
    link: Link
    group_id: int
    source_ports: range
    listen_port: int | None


def _list_shaped_processes(plan: Plan, host: int) -> dict[str, ShapedProcess]:
    """Returns them by name. The ledger and the commands of the setup are not shaped."""
    if not plan.scenario.network.shape_hosts:
        return {}
    processes: list[tuple[str, Link, int | None]] = [
        (node.name, node.link, node.listen.port) for node in plan.nodes if node.host == host
    ]
    processes += [(c.name, c.link, None) for c in plan.clients + plan.verifiers if c.host == host]
    # A filter matches ports by a mask, so the size of a block is a power of 2.
    block_size = SOURCE_PORT_COUNT >> (len(processes) - 1).bit_length()
    ports = range(FIRST_SOURCE_PORT, FIRST_SOURCE_PORT + SOURCE_PORT_COUNT)
    return {
        name: ShapedProcess(link, FIRST_GROUP_ID + i, ports[i * block_size :][:block_size], port)
        for i, (name, link, port) in enumerate(processes)
    }


@contextlib.contextmanager
def configure_host_network(plan: Plan, host: int) -> Iterator[dict[str, ShapedProcess]]:
    """Yields the shaped processes by name."""
    settings, address = plan.scenario.network, plan.hosts[host]
    (route,) = json.loads(run_program("ip", "-json", "route", "get", plan.hosts[host - 1]))
    if (device := route["dev"]) == "lo":
        if settings.shape_hosts:
            raise RunError("network.shape_hosts needs hosts that are separate machines")
        yield {}
        return
    # A runner that was killed has left its settings.
    _remove_settings(device)
    processes = _list_shaped_processes(plan, host)
    gateway = f"via {route['gateway']}" if "gateway" in route else ""
    mtu = min(settings.mtu, _read_mtu(device)) if settings.shape_hosts else _read_mtu(device)
    # A route's congestion control overrides the one that a program selects for its socket.
    attributes = f"mtu {mtu} congctl lock {settings.congestion_control}"
    commands = f"""
        route add default {gateway} dev {device} table {ROUTING_TABLE} {attributes}
        rule add from {address} lookup {ROUTING_TABLE}
    """
    try:
        run_program("ip", "-batch", "-", stdin=commands)
        if processes:
            _shape_processes(device, address, mtu, list(processes.values()))
        yield processes
    finally:
        _remove_settings(device)


def _read_mtu(device: str) -> int:
    return int(json.loads(run_program("ip", "-json", "link", "show", device))[0]["mtu"])


def _shape_processes(device: str, address: str, mtu: int, processes: list[ShapedProcess]) -> None:
    rules = "\n".join(
        f"oif {device} meta skgid {process.group_id} meta l4proto tcp "
        f"snat to {address}:{process.source_ports[0]}-{process.source_ports[-1]}"
        for process in processes
    )
    chain = f"chain source_ports {{ type nat hook postrouting priority srcnat;\n{rules}\n}}"
    run_program("nft", "-f", "-", stdin=f"table ip {TABLE_NAME} {{\n{chain}\n}}\n")
    commands = [f"qdisc add dev {device} clsact"]
    for queue_device, hook in ((UPLINK_DEVICE, "egress"), (DOWNLINK_DEVICE, "ingress")):
        run_program("ip", "link", "add", queue_device, "up", "txqueuelen", 1000, "type", "ifb")
        commands += [
            f"qdisc add dev {queue_device} root handle 1: htb",
            *(line for p in processes for line in _list_queue_commands(queue_device, mtu, p)),
            f"filter add dev {device} {hook} protocol ip u32 match ip protocol 6 0xff "
            f"action mirred egress redirect dev {queue_device}",
        ]
    run_program("tc", "-batch", "-", stdin="\n".join(commands) + "\n")


def _list_queue_commands(device: str, mtu: int, process: ShapedProcess) -> Iterator[str]:
    link, class_id = process.link, f"1:{process.group_id:x}"
    rate_mbit, key = (
        (link.up_mbit, "sport") if device == UPLINK_DEVICE else (link.down_mbit, "dport")
    )
    queue_bytes = max(round(rate_mbit * 125 * link.queue_ms), MIN_QUEUE_PACKET_COUNT * mtu)
    # A burst of 4 ms makes up for the timer's latency on a busy host.
    burst_bytes = round(rate_mbit * 500) + mtu
    yield (
        f"class add dev {device} parent 1: classid {class_id} htb rate {rate_mbit}mbit "
        f"burst {burst_bytes} cburst {burst_bytes} quantum {mtu}"
    )
    yield f"qdisc add dev {device} parent {class_id} bfifo limit {queue_bytes}"
    matches = [f"{process.source_ports[0]} {0x10000 - len(process.source_ports):#x}"]
    matches += [f"{process.listen_port} 0xffff"] if process.listen_port else []
    for match in matches:
        yield (
            f"filter add dev {device} parent 1: protocol ip prio 1 "
            f"u32 match ip {key} {match} classid {class_id}"
        )


def _remove_settings(device: str) -> None:
    for command in (
        f"tc qdisc del dev {device} clsact",
        f"ip link del {UPLINK_DEVICE}",
        f"ip link del {DOWNLINK_DEVICE}",
        f"ip rule del lookup {ROUTING_TABLE}",
        f"ip route flush table {ROUTING_TABLE}",
        f"nft delete table ip {TABLE_NAME}",
    ):
        with contextlib.suppress(RunError):
            run_program(*command.split())
