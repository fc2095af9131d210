"""A node keeps checking the port of a mapping that no longer exists, and ignores a manual forward.

Port 7400 of the router is taken, so NAT-PMP maps another one. The router is then replaced by one
without port mapping, and the volunteer forwards port 7400, as `doctor` says. In the control, the
first router has mapped port 7400.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, log_message, require_condition
from harness.routed_layouts import add_node_behind_router, poll_until, start_network

# The documented bound is 120 s.
DETECTION_TIMEOUT_S = 150
ROUTER_CONFIGURATION = """
ext_ifname=wan
listening_ip=lan192.168.7
listening_ip=lan192.168.{neighbor_subnet}
enable_natpmp=yes
enable_upnp=no
upnp_table_name=filter
upnp_nat_table_name=filter
allow 1024-65535 192.168.0.0/16 1024-65535
"""


def start_port_mapping_daemon(router, directory, neighbor):
    router.run_script("""
        for chain in miniupnpd prerouting_miniupnpd postrouting_miniupnpd; do
          nft add chain inet filter $chain
        done
        nft add rule inet filter prerouting jump prerouting_miniupnpd""")
    path = directory / "miniupnpd.conf"
    path.write_text(ROUTER_CONFIGURATION.format(neighbor_subnet=100 + neighbor.index))
    with (directory / "miniupnpd.log").open("wb") as log:
        command = ["/usr/sbin/miniupnpd", "-d", "-f", path, "-P", directory / "miniupnpd.pid"]
        daemon = router.start_process(*command, stderr=log)
    require_condition(poll_until(lambda: router.run_script("ss -Hlnu"), 30), "miniupnpd listens")
    return daemon


def is_direct(node):
    return node.get_status().get("reachability") == "direct"


@pytest.mark.slow
def test_node_uses_forwarded_port_after_lost_mapping(stack, directory):
    network = start_network(stack, directory, 6)
    node = network.add_node(is_behind_nat=True, starts=False, port_mapping="on")
    neighbor = add_node_behind_router(network, node, port_mapping="on")
    daemon = start_port_mapping_daemon(node.router, directory, neighbor)
    if not IS_CONTROL:
        neighbor.start()
        require_condition(poll_until(lambda: is_direct(neighbor), 90), "the neighbor has port 7400")
    node.start()
    require_condition(poll_until(lambda: is_direct(node), 90), "the node has mapped a port")
    log_message(node.get_status()["port_mapping"])

    neighbor.kill()
    daemon.kill()
    node.router.run_script("nft flush chain inet filter prerouting")
    require_condition(
        poll_until(lambda: node.get_status()["port_mapping"].startswith("failed"), 150),
        "the renewal has failed",
    )
    log_message(node.get_status()["port_mapping"])
    node.router.forward_node_port()
    assert_no_bug(
        not poll_until(lambda: is_direct(node), DETECTION_TIMEOUT_S),
        f"with port 7400 forwarded (timeout {DETECTION_TIMEOUT_S} s): {node.describe_status()}; "
        f"port mapping: {node.get_status()['port_mapping']}",
    )
