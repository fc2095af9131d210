"""The run of `at-risk --progress-file` that finishes counts the chunks that were lost meanwhile."""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.programs import wait_until

FIRST_INDEXES = range(3)
OTHER_INDEXES = range(3, 7)


def wait_for_census(network, expected_node_count):
    def has_expected_count():
        return network.run_command("status")["reachable_node_count"] == expected_node_count

    wait_until(has_expected_count, 120, f"a census reaches {expected_node_count} nodes")


def test_resumed_at_risk_reports_later_loss(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    client.run_command("put", network.write_small_chunks("card", 20))
    chunk_count = network.count_payments()
    wait_until(
        lambda: network.run_command("status")["copy_histogram"][7] == chunk_count, 60, "copies"
    )
    network.stop_nodes(FIRST_INDEXES)
    wait_for_census(network, len(OTHER_INDEXES))

    # Each chunk has four copies. Short runs stand for the hours of a large ledger's scan.
    arguments = ("at-risk", "--progress-file", directory / "at-risk.progress")
    for _ in range(0 if IS_CONTROL else 100):
        outcome = network.try_command(*arguments, "--max-duration", "0.001s")
        require_condition(outcome.get_error_code() == "timeout", "at-risk stops early")
        if outcome.output["at_risk_count"] == chunk_count:
            break

    network.stop_nodes(OTHER_INDEXES)
    for index in FIRST_INDEXES:
        shutil.rmtree(network.get_data_directory(index) / "chunks")
        network.nodes[index].start()
    wait_for_census(network, len(FIRST_INDEXES))
    require_condition(
        network.run_command("status")["copy_histogram"][0] == chunk_count, "all chunks are lost"
    )
    report = network.run_command(*arguments)
    assert_no_bug(
        report["missing_count"] != chunk_count,
        f"{chunk_count} chunks have no copy; the last run has is_complete {report['is_complete']}, "
        f"is_outage_complete {report['is_outage_complete']}, missing_count "
        f"{report['missing_count']} "
        f"and fewest_copy_count {report['payers'][0]['fewest_copy_count']}",
    )
