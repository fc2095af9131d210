"""A node that was off at the backup, and is off again at the restore, was not absent in between."""

import time

import pytest

from harness.administration import restore_in_place
from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until

ALERT_AFTER_S = 30
NODE_INDEX = 6


def run_census(network, expected_node_count):
    def has_expected_count():
        return network.run_command("status")["reachable_node_count"] == expected_node_count

    wait_until(has_expected_count, 60, f"a census reaches {expected_node_count} nodes")


@pytest.mark.known_bug
def test_restore_repeats_no_absence_alert(stack, directory):
    alert_file = directory / "alerts"
    alert_file.touch()
    command = f'echo "$LARKSPUR_ALERT_EVENT $LARKSPUR_ALERT_LAST_SEEN" >> {alert_file}'
    serve_arguments = ("--alert-command", command, "--alert-after", f"{ALERT_AFTER_S}s")
    network = start_network(stack, directory, serve_arguments=serve_arguments)

    def list_alerts():
        network.run_command("status")
        return alert_file.read_text().splitlines()

    run_census(network, 7)
    network.nodes[NODE_INDEX].stop()
    wait_until(list_alerts, 3 * ALERT_AFTER_S, "the first alert is delivered", interval_s=1)
    backup = network.create_backup()
    network.start_nodes([NODE_INDEX])
    run_census(network, 7)
    time.sleep(6)  # The ledger ends the event.

    network.nodes[NODE_INDEX].stop()
    if IS_CONTROL:
        network.start_ledgers(*serve_arguments)
    else:
        restore_in_place(network, backup, *serve_arguments)
    run_census(network, 6)
    absent_nodes = network.run_command("nodes", "--absent-for", f"{ALERT_AFTER_S}s")["nodes"]
    time.sleep(8)
    alerts = list_alerts()
    assert_no_bug(
        len(alerts) > 1 or absent_nodes,
        f"the node has been off for about 10 s of {ALERT_AFTER_S}; the alerts are {alerts}, and "
        f"nodes --absent-for lists {len(absent_nodes)} node(s)",
    )
