"""A relayed node keeps its old address in its record, so every hole punch dials another host.

The node's router gets another address in the same /24, as from a provider's DHCP pool. In the
control, the new address is in another /16.
"""

import pytest

from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.routed_layouts import find_peer, poll_until, start_network

# Relays report the address at each renewal, every 20 s.
PUBLICATION_TIMEOUT_S = 90


def count_dials(network):
    """Returns the packet count of each rule."""
    rules = network.internet.run_script("nft list chain inet faults forward")
    return [int(text.split()[0]) for text in rules.split("packets ")[1:]]


@pytest.mark.slow
def test_relayed_node_publishes_new_address_in_its_subnet(stack, directory):
    network = start_network(stack, directory, 4)
    node = network.add_node(is_behind_nat=True)
    network.wait_for_convergence()
    node_id = node.get_status()["node_id"]
    link, content = network.upload_file("clip", 40 << 20)
    require_condition(poll_until(lambda: len(node.list_chunks()) > 40, 60), "the node has the file")

    subnet = "13.5.0" if IS_CONTROL else "11.5.0"
    new_address = f"{subnet}.77"
    network.internet.run_script(f"ip address replace {subnet}.1/24 dev lan11.5.0")
    node.router.run_script(f"""
        ip address flush dev wan; ip address add {new_address}/24 dev wan
        ip route add default via {subnet}.1""")

    def get_listed_address():
        return (find_peer(network.nodes[0], node_id) or {}).get("endpoint", "").split(":")[0]

    poll_until(lambda: get_listed_address() == new_address, PUBLICATION_TIMEOUT_S)
    network.wait_for_convergence()
    for address in (node.address, new_address):
        network.add_fault_rule(f"ip saddr 11.250.0.2 ip daddr {address} tcp flags == syn counter")
    # The slow link makes the client use every holder.
    for dialable_node in network.nodes[:4]:
        dialable_node.namespace.run_script(
            "tc qdisc add dev wan root tbf rate 20mbit burst 64k latency 100ms"
        )
    require_condition(network.try_download(link, content, has_home=False) is None, "get succeeds")
    old_dial_count, new_dial_count = count_dials(network)
    require_condition(old_dial_count + new_dial_count > 0, "the client has tried a hole punch")
    assert_no_bug(
        old_dial_count > 0,
        f"the node is at {new_address}, and its peers list it at "
        f"{get_listed_address()}; the client "
        f"sent {old_dial_count} SYNs to the old address and {new_dial_count} to the new one",
    )
