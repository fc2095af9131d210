"""O13, O14: after a restore, the single-use token of a revoked node must not register another one.

The node registers and runs after the backup. In the control, it is not revoked.
"""

import contextlib

from harness.administration import restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.node_process import NodeProcess
from harness.programs import wait_until


def prepare_node(network, index, token):
    settings = {
        "data_dir": network.directory / f"extra{index}",
        "network": network.network_file,
        "capacity": "1G",
        "uplink": "100Mbit",
        "listen": f"127.199.{index}.1:17401",
        "status_listen": "127.0.0.1:0",
        "invite": token,
        "payout_account": network.create_client(f"volunteer{index}").get_account(),
    }
    return NodeProcess(settings, network.directory / f"extra{index}.log")


def test_restore_revives_no_token_of_revoked_node(stack, directory):
    network = start_network(stack, directory, 5)
    token = network.run_command("invite")["tokens"][0]
    backup = network.create_backup()
    first = stack.enter_context(prepare_node(network, 1, token))
    first.start()
    node_id = first.wait_for_state("active")["node_id"]
    if not IS_CONTROL:
        network.run_command("revoke-node", node_id)
        wait_until(lambda: network.fetch_node_status(0)["peer_count"] == 4, 120, "it is evicted")
    restore_in_place(network, backup)
    network.run_command("reconcile", "--no-payouts")
    is_listed = any(row["node_id"] == node_id for row in network.run_command("nodes")["nodes"])
    second = stack.enter_context(prepare_node(network, 2, token))
    second.start()
    with contextlib.suppress(RuntimeError):  # A refused node exits.
        second.wait_for_state("active")
    assert_no_bug(
        second.is_running(),
        f"a second node is active: {second.is_running()}; `nodes` lists the first: {is_listed}",
    )
