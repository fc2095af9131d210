"""Routes the namespace's 127.1.0.0/16 traffic through the shaper program, and controls it."""

import json
import subprocess
import threading
import zlib
from dataclasses import asdict
from pathlib import Path
from typing import Any

from testbed.errors import RunError
from testbed.placement import SHAPED_NETWORK
from testbed.plan import Link
from testbed.scenario import NetworkSettings
from testbed.system import add_nice_prefix, read_device_counters, run_program

DEVICE = "wan"
MAX_LATE_FRACTION = 0.01


class Shaper:
    """Rewrites the routing rules, so the caller must be in a network namespace of its own."""

    def __init__(self, tools: Path, settings: NetworkSettings, seed: int) -> None:
        _configure_namespace(settings)
        self._seed = seed
        self._lock = threading.Lock()
        # At normal priority, the nodes' CPU load would become latency on every link.
        command = add_nice_prefix([str(tools / "testbed-shaper"), DEVICE], -20)
        self.process = subprocess.Popen(
            [*command, str(settings.shaper_thread_count)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )

    def close(self) -> None:
        self.process.communicate()

    def set_link(self, address: str, link: Link) -> None:
        seed = zlib.crc32(f"{self._seed}/{address}".encode())
        self._send_request({"address": address, "seed": seed, **asdict(link)})

    def read_counters(self) -> dict[str, Any]:
        drop_count = read_device_counters()[DEVICE]["send_drop_count"]
        return {**self._send_request({}), "kernel_drop_count": drop_count}

    def check_saturation(self) -> None:
        counters = self.read_counters()
        affected_count = counters["late_packet_count"] + counters["kernel_drop_count"]
        if affected_count > MAX_LATE_FRACTION * counters["packet_count"]:
            raise RunError(
                f"the shaper was saturated: of {counters['packet_count']} packets, "
                f"{counters['late_packet_count']} were late and the kernel dropped "
                f"{counters['kernel_drop_count']}; raise network.mtu, "
                "network.shaper_thread_count or dilation.max_factor"
            )

    def _send_request(self, request: dict[str, object]) -> dict[str, Any]:
        assert self.process.stdin and self.process.stdout
        with self._lock:
            print(json.dumps(request), file=self.process.stdin, flush=True)
            line = self.process.stdout.readline()
        if not line:
            raise RunError(f"the shaper exited with status {self.process.wait()}")
        response: dict[str, Any] = json.loads(line)
        return response


def configure_route(congestion_control: str, min_rto_s: float | None = None) -> None:
    """A route's settings override those of each socket, even of one that is already open."""
    words = ["dev", DEVICE, "table", 100, "congctl", congestion_control]
    words += ["rto_min", f"{min_rto_s * 1000:.0f}ms"] if min_rto_s else []
    run_program("ip", "route", "replace", SHAPED_NETWORK, *words)


def _configure_namespace(settings: NetworkSettings) -> None:
    allowed = Path("/proc/sys/net/ipv4/tcp_allowed_congestion_control").read_text().split()
    if settings.congestion_control not in allowed:
        raise RunError(
            f"network.congestion_control {settings.congestion_control!r} is not in this machine's "
            f"net.ipv4.tcp_allowed_congestion_control ({', '.join(allowed)})"
        )
    # The device has no queueing discipline, which would hide a backlog from its drop counter.
    commands = f"""
        link set lo up
        tuntap add {DEVICE} mode tun multi_queue vnet_hdr
        link set {DEVICE} mtu {settings.mtu} txqueuelen 20000 up
        rule add pref 10 iif lo from {SHAPED_NETWORK} to {SHAPED_NETWORK} lookup 100
        rule add pref 20 lookup local
        rule del pref 0
    """
    run_program("ip", "-batch", "-", stdin=commands)
    configure_route(settings.congestion_control)
    run_program("tc", "qdisc", "replace", "dev", DEVICE, "root", "noqueue")
    run_program(
        "sysctl",
        f"net.ipv4.conf.{DEVICE}.route_localnet=1",
        f"net.ipv4.conf.{DEVICE}.accept_local=1",
        f"net.ipv4.conf.{DEVICE}.rp_filter=0",
        "net.ipv4.conf.all.rp_filter=0",
        f"net.ipv4.tcp_congestion_control={settings.congestion_control}",
    )
