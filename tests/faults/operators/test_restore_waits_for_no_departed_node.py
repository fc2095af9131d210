"""A restore does not wait for nodes that finished `leave`, even if no payment followed.

In the control, no node is damaged and a payment follows the departures.
"""

import time

import pytest

from harness.administration import restore_in_place
from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.programs import run_program


@pytest.mark.parametrize("variant", ["idle", "ignore_damaged"])
@pytest.mark.slow
def test_restore_waits_for_no_departed_node(stack, directory, variant):
    network = start_network(stack, directory, 8)
    client = network.create_client("client", BALANCE)
    backup = network.create_backup()
    client.run_command("put", write_random_file(directory / "first"))
    time.sleep(35)
    for index in range(5, 8):
        data_directory = network.get_data_directory(index)
        options = ["--ignore-damaged"] if variant == "ignore_damaged" else []
        if options and not IS_CONTROL:
            (data_directory / "chunks/00000000000000aa.segment").write_bytes(b"x" * 8192)
        run_program("larkspur-node", "leave", "--data-dir", data_directory, *options)
        network.nodes[index].stop()
    if IS_CONTROL or variant == "ignore_damaged":
        client.run_command("put", write_random_file(directory / "second"))

    restore_in_place(network, backup)
    outcome = client.try_command("put", write_random_file(directory / "next"), "--retry-for", "30s")
    assert_no_bug(outcome.exit_status != 0, f"put: {outcome.output.get('error')}")
