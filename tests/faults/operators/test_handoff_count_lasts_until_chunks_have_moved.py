"""Regression: in an upgrade, `splitting_node_count` and `handing_off_node_count` are 0 long before
the chunks have moved. The nodes have slow uplinks; in the control they have no limit.
"""

import time

import pytest

from harness.administration import select_released_programs, stop_for_upgrade
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import LedgerNetwork, create_ledger_network
from harness.programs import wait_until

NODE_COUNT = 24
FILE_SIZE = 60 << 20
OBSERVATION_DURATION_S = 60


def is_reported_as_moved(network: LedgerNetwork) -> bool:
    status = network.run_command("status")
    names = ("reachable_node_count", "handing_off_node_count", "splitting_node_count")
    return [status[name] for name in names] == [NODE_COUNT, 0, 0]


@pytest.mark.slow
def test_handoff_count_lasts_until_chunks_have_moved(directory):
    select_released_programs()
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT, "--positions", 16)
        client = network.create_client("client", 10**9)
        client.run_command("put", write_random_file(directory / "clip", FILE_SIZE))
        time.sleep(5)
        stop_for_upgrade(network)
        network.start_ledgers()
        for node in network.nodes:
            node.command += [] if IS_CONTROL else ["--upload-limit", "64K"]
            node.start()

        time.sleep(20)
        wait_until(lambda: is_reported_as_moved(network), 900, "both counts are 0")
        states = [network.fetch_node_status(index)["state"] for index in range(NODE_COUNT)]
        stored_bytes = network.run_command("status")["stored_bytes"]
        time.sleep(OBSERVATION_DURATION_S)
        moved_count = (network.run_command("status")["stored_bytes"] - stored_bytes) >> 20
        assert_no_bug(
            "syncing" in states and moved_count > 0,
            f"when both counts are 0, {states.count('syncing')} of {NODE_COUNT} nodes are "
            f"syncing, and {moved_count} copies move in the next {OBSERVATION_DURATION_S} s",
        )
