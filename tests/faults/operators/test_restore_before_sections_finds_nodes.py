"""Regression: a ledger that is restored from a backup two or more steps of section_depth behind
rejects all node records, so `reconcile` never succeeds.

This is the backup of step 1 of docs/guide/upgrading.md, which then publishes section_depth=N.
In the control N is 1 instead of 2.
"""

import time

import pytest

from harness.administration import restore_on_empty_disk, select_released_programs, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import wait_for_active_nodes
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import write_random_file
from harness.ledger import create_ledger_network

NODE_COUNT = 32
RETRY_DURATION_S = 240


@pytest.mark.slow
def test_restore_before_sections_finds_nodes(directory):
    select_released_programs()
    with create_ledger_network(directory) as network:
        network.start_ledgers()
        network.add_nodes(NODE_COUNT)
        client = network.create_client("client", 10**9)
        network.run_command("backup", directory / "backup")
        stop_for_upgrade(network)
        network.start_ledgers()
        network.run_command("publish", "--param", f"section_depth={1 if IS_CONTROL else 2}")
        for node in network.nodes:
            node.start()
        wait_for_active_nodes(network)
        client.run_command("put", write_random_file(directory / "clip", 1000))

        restore_on_empty_disk(network, directory / "backup")
        deadline = time.monotonic() + RETRY_DURATION_S
        while (outcome := network.try_command("reconcile", "--no-payouts")).exit_status != 0:
            if time.monotonic() > deadline:
                break
            time.sleep(10)
        kit = client.home / "recovery-kit.txt"
        upload_count = Client(directory / "new").run_command("init", "--recovery-key", kit)[
            "upload_count"
        ]
        assert_no_bug(
            outcome.exit_status != 0 or upload_count != 1,
            f"reconcile: {outcome.output}; the recovery kit lists {upload_count} of 1 uploads",
        )
