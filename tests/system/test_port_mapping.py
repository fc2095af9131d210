"""A node behind a real NAT router with miniupnpd."""

from contextlib import ExitStack

import pytest

from harness.footage import MIB, write_random_file
from harness.namespaces import LAN_ADDRESS, PublicNetwork
from harness.programs import wait_until

ROUTER_CONFIGURATION = """
ext_ifname=wan
listening_ip=lan192.168.7
enable_natpmp={nat_pmp}
enable_upnp={upnp}
secure_mode=yes
uuid=2b0a6f0e-7f55-4f7e-9d1c-5d4e6a1b2c3d
upnp_table_name=filter
upnp_nat_table_name=filter
allow 1024-65535 192.168.7.0/24 1024-65535
"""


@pytest.fixture
def stack():
    with ExitStack() as exit_stack:
        yield exit_stack


def create_home(stack, directory, **parameters):
    network = PublicNetwork(stack, directory, **parameters)
    clip = write_random_file(directory / "clip", 3 * MIB)
    network.run_client_command(network.internet, "put", clip)
    router = network.internet.add_child("11.1.0")
    return network, router, router.add_home(verdict="reject")


def start_miniupnpd(router, directory, protocol):
    router.run_script("""
        for chain in miniupnpd prerouting_miniupnpd postrouting_miniupnpd; do
          nft add chain inet filter $chain
        done
        nft add rule inet filter prerouting jump prerouting_miniupnpd""")
    path = directory / "miniupnpd.conf"
    nat_pmp, upnp = ("yes", "no") if protocol == "NAT-PMP" else ("no", "yes")
    path.write_text(ROUTER_CONFIGURATION.format(nat_pmp=nat_pmp, upnp=upnp))
    command = ["/usr/sbin/miniupnpd", "-d", "-f", path, "-P", directory / "miniupnpd.pid"]
    with (directory / "miniupnpd.log").open("wb") as log:
        router.start_process(*command, stderr=log)
    wait_until(lambda: router.run_script("ss -Hlnu"), 30, "miniupnpd listens")


@pytest.mark.parametrize("protocol", ["NAT-PMP", "UPnP"])
def test_node_maps_its_port_and_holds_chunks(stack, tmp_path, protocol):
    network, router, home = create_home(stack, tmp_path)
    start_miniupnpd(router, tmp_path, protocol)
    node = network.start_node(home, "home-node")
    status = node.wait_for_status(
        lambda status: (
            (status["state"], status["reachability"]) == ("active", "direct")
            and status["stored_bytes"] >= 3 * MIB
        ),
        "the node is admitted and holds the file",
    )
    assert status["endpoint"] == "11.1.0.2:7400"
    assert status["port_mapping"] == f"{protocol} mapped external port 7400"
    assert node.try_command("doctor").require_success()["is_reachable"]
    assert LAN_ADDRESS in router.run_script("nft list ruleset")

    assert node.stop() == 0
    assert LAN_ADDRESS not in router.run_script("nft list ruleset")


def test_node_without_port_mapping_or_relays_is_unreachable(stack, tmp_path):
    network, _, home = create_home(stack, tmp_path, relayed_nodes="off")
    node = network.start_node(home, "home-node")
    assert node.wait_for_state("unreachable")["chunk_count"] == 0
    diagnosis = node.try_command("doctor").output
    reachability = next(item for item in diagnosis["checks"] if item["check"] == "reachability")
    assert reachability["verdict"] == "failed"
    assert "forward TCP port 7400" in reachability["message"]
    assert "earns nothing" in diagnosis["error"]["message"]
