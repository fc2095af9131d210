"""Regression: `doctor` succeeds, and says that the node earns, although it has left and cannot
earn.

A node behind NAT completes `leave`; the control omits that.
"""

from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.routed_network import RoutedNetwork


def test_doctor_fails_without_positions(stack, directory):
    network = RoutedNetwork(stack, directory)
    for _ in range(6):
        network.add_node()
    network.wait_for_convergence()
    node = network.add_node(is_behind_nat=True)
    network.wait_for_convergence()
    network.upload_file("clip", 1000)
    if not IS_CONTROL:
        node.try_command("leave").require_success()
    position_count = node.get_status()["position_count"]
    outcome = node.try_command("doctor")
    check = next(item for item in outcome.output["checks"] if item["check"] == "reachability")
    assert_no_bug(
        position_count == 0 and outcome.exit_status == 0,
        f"with {position_count} positions, doctor exits with {outcome.exit_status} and says: "
        + check["message"].split(";")[0],
    )
