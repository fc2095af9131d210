"""The accounts record a node's return within seconds of `leave --cancel`, without a census.

In the control, the node never leaves.
"""

import time

import pytest

from harness.fault_network import start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.formats import execute_sql
from harness.programs import build_command, run_json_command, run_program, wait_until


@pytest.mark.slow
def test_cancelled_leave_ends_departure(stack, directory):
    network = start_network(stack, directory, 8)

    def list_departed_nodes():
        query = "SELECT node_id FROM nodes WHERE has_departed = 1"
        return execute_sql(network.ledger_directory / "ledger.sqlite", query)

    if not IS_CONTROL:
        leave = ("larkspur-node", "leave", "--data-dir", network.get_data_directory(7))
        run_program(*leave)
        wait_until(list_departed_nodes, 30, "the accounts record the departure")
        time.sleep(100)  # Censuses are frequent until the node count is stable.
        run_program(*leave, "--cancel")
    time.sleep(8)
    assert_no_bug(list_departed_nodes(), "the node still counts as departed")


def test_departed_node_takes_no_positions_until_ledger_records_its_return(stack, directory):
    network = start_network(stack, directory, 8)
    leave = ("larkspur-node", "leave", "--data-dir", network.get_data_directory(7))
    run_program(*leave)
    query = "SELECT node_id FROM nodes WHERE has_departed = 1"
    wait_until(lambda: network.query_database(query), 30, "the ledger records the departure")
    network.ledgers[0].kill()

    outcome = run_json_command(build_command(*leave, "--cancel", "--timeout", "6s"))
    assert network.fetch_node_status(7)["positions"] == []
    assert outcome.get_error_code() == "ledger_unavailable"

    network.ledgers[0].start()
    wait_until(lambda: network.fetch_node_status(7)["positions"], 60, "the node has positions")
    assert not network.query_database(query)
