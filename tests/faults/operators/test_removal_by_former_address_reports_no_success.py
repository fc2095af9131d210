"""`replica remove` does not succeed while the node at that address stays a replica.

The node was added by one address, and later again by its name. In the control, only by its name.
"""

import subprocess

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome


def test_removal_by_former_address_reports_no_success(stack, directory):
    network = start_network(stack, directory, 5, (), 3)
    network.wait_for_replicas()
    address = network.get_node_endpoint(3)
    ip, port = address.split(":")
    (directory / "hosts").write_text(f"{ip} node4.example.org\n")
    subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
    if not IS_CONTROL:
        network.run_command("replica", "add", address)
        network.run_command("replica", "remove", address)
    network.run_command("replica", "add", f"node4.example.org:{port}")

    outcome = network.try_command("replica", "remove", address)
    replica_count = len(network.list_replica_states())
    assert_no_bug(
        outcome.exit_status == 0 and replica_count == 4,
        f"{describe_outcome(outcome)}, and {replica_count} replicas remain",
    )
    addition = network.try_command("replica", "add", address)
    assert_no_bug(addition.exit_status == 0, "`replica add` succeeds, and keeps the other address")
