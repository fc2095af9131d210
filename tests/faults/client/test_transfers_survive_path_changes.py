"""A client loses only seconds when the packets of its open connections stop arriving.

In the control, the path does not change.
"""

import http.client
import json
import subprocess
import time

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.footage import MIB, write_random_file
from harness.namespaces import PublicNetwork
from harness.programs import build_command, wait_until

RATE_MIB_PER_S = 8
SIZE_MIB = 48
MAX_TRANSFER_LOSS_S = 5
MAX_GATEWAY_LOSS_S = 3


class Laptop:
    """A client behind a NAT router, which marks each connection with its table's generation."""

    def __init__(self, stack, directory):
        self.network = PublicNetwork(stack, directory)
        self.home = directory / "home"
        self.router = self.network.internet.add_child("11.1.0")
        self.namespace = self.router.add_home()
        self.router.run_script("""
            nft 'add chain inet filter forward { type filter hook forward priority 0; }'
            nft add rule inet filter forward ct state new ct mark set 1""")

    def run_command(self, *arguments):
        return self.network.run_client_command(self.namespace, *arguments)

    def start_command(self, *arguments, **options):
        command = build_command("larkspur", "--home", self.home, *arguments, "--json")
        return self.namespace.start_process(*command, stdout=subprocess.PIPE, **options)

    def count_link_bytes(self):
        output = self.router.run_script("ip -json -statistics link show wan")
        statistics = json.loads(output)[0]["stats64"]
        return statistics["rx"]["bytes"] + statistics["tx"]["bytes"]

    def change_address(self, offline_s):
        self.namespace.run_script(f"""
            ip address del 192.168.7.2/24 dev wan; sleep {offline_s}
            ip address add 192.168.7.3/24 dev wan; ip route add default via 192.168.7.1""")

    def forget_connections(self, verdict):
        self.router.run_script(f"""nft 'flush chain inet filter forward
            add rule inet filter forward ct state new ct mark set 2
            add rule inet filter forward ct mark 1 iifname wan drop
            add rule inet filter forward ct mark 1 meta l4proto tcp {verdict}'""")


CHANGES = {
    "address": lambda laptop: laptop.change_address(offline_s=0),
    "offline": lambda laptop: laptop.change_address(offline_s=4),
    "long_offline": lambda laptop: laptop.change_address(offline_s=25),
    "dropping_nat": lambda laptop: laptop.forget_connections("drop"),
    "resetting_nat": lambda laptop: laptop.forget_connections("reject with tcp reset"),
}


@pytest.mark.parametrize("command", ["put", "get"])
@pytest.mark.parametrize(
    "change",
    [pytest.param(name, marks=() if name == "address" else pytest.mark.slow) for name in CHANGES],
)
def test_transfer_continues_after_path_change(stack, directory, command, change):
    laptop = Laptop(stack, directory)
    source, copy = write_random_file(directory / "clip", SIZE_MIB * MIB), directory / "copy"
    arguments = [source] if command == "put" else [laptop.run_command("put", source)["link"], copy]
    trigger_bytes = laptop.count_link_bytes() + SIZE_MIB * MIB / 2
    process = laptop.start_command(command, *arguments, "--bwlimit", f"{RATE_MIB_PER_S}M")
    wait_until(lambda: laptop.count_link_bytes() > trigger_bytes, 120, "half is transferred")
    if not IS_CONTROL:
        CHANGES[change](laptop)
    expected_end_time = time.monotonic() + SIZE_MIB / 2 / RATE_MIB_PER_S
    output = json.loads(process.communicate(timeout=120)[0])
    lost_s = time.monotonic() - expected_end_time
    require_condition(process.returncode == 0, f"{command} succeeds: {output}")
    if command == "put":
        laptop.run_command("get", output["link"], copy)
    require_condition(copy.read_bytes() == source.read_bytes(), "the copy equals the source")
    log_message(f"{command} lost {lost_s:.1f} s by {change}")
    assert_no_bug(lost_s > MAX_TRANSFER_LOSS_S, f"{command} lost {lost_s:.1f} s")


def test_gateway_reads_after_nat_forgets_idle_connections(stack, directory):
    laptop = Laptop(stack, directory)
    sources = [write_random_file(directory / name, 8 * MIB) for name in ("first", "second")]
    links = [laptop.run_command("put", source)["link"] for source in sources]
    gateway = laptop.start_command("gateway", stderr=subprocess.PIPE)
    gateway.stderr.readline()

    def measure_read(index):
        start_time = time.monotonic()
        connection = http.client.HTTPConnection("127.0.0.1")
        with laptop.namespace.create_socket() as connection.sock:
            connection.sock.connect(("127.0.0.1", 8080))
            connection.request("GET", f"/{links[index]}")
            content = connection.getresponse().read()
        require_condition(content == sources[index].read_bytes(), "the gateway returns the file")
        return time.monotonic() - start_time

    first_duration_s = measure_read(0)
    time.sleep(1)
    if not IS_CONTROL:
        laptop.forget_connections("drop")
    lost_s = measure_read(1) - first_duration_s
    log_message(f"the read lost {lost_s:.1f} s")
    assert_no_bug(lost_s > MAX_GATEWAY_LOSS_S, f"the read lost {lost_s:.1f} s")
