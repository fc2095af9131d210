"""Regression: `publish` after a restore reuses a sequence number, and nodes keep another file.

Since the backup, one `publish` has replaced the bootstrap node and raised the prices. The old
bootstrap node is retired, so the restored ledger reaches no node until the administrator publishes
the current bootstrap list again. In the control the old bootstrap node is still running.
"""

import json
import time
from contextlib import ExitStack

from harness.administration import restore_on_empty_disk
from harness.fault_test import IS_CONTROL, assert_no_bug, log_message
from harness.footage import write_random_file
from harness.ledger import NODE_PORT, LedgerNetwork
from harness.network import choose_loopback_addresses
from harness.programs import wait_until

ADOPTION_DELAY_S = 45


def test_publish_after_restore_reuses_no_sequence_number(directory):
    addresses = choose_loopback_addresses(9)
    old_bootstrap, *endpoints = (f"{address}:{NODE_PORT}" for address in addresses[1:])
    with ExitStack() as stack:
        network = LedgerNetwork(directory, stack, 1, {}, [old_bootstrap], addresses)
        network.start_ledgers()
        network.add_nodes(8)
        client = network.create_client("client", 10**9)
        network.run_command("backup", directory / "backup")

        bootstrap = ("--bootstrap", *endpoints[:3])
        prices = ("--param", "price_floor=2000", "price_ceiling=20000")
        network.run_command("publish", *bootstrap, *prices)
        wait_until(
            lambda: network.run_command("status")["outdated_node_count"] == 0, 60, "nodes adopt"
        )
        client.run_command("put", write_random_file(directory / "before", 1000))
        if not IS_CONTROL:
            network.nodes[0].stop()

        restore_on_empty_disk(network, directory / "backup")
        print("first reconcile:", network.try_command("reconcile", "--no-payouts").output)
        published = network.try_command("publish", *bootstrap)
        if published.exit_status != 0:
            log_message(f"publish is refused: {published.output}")
            return
        print("publish:", published.output)
        time.sleep(ADOPTION_DELAY_S)
        print("second reconcile:", network.run_command("reconcile", "--no-payouts"))
        clip = write_random_file(directory / "after", 1000)
        upload = client.try_command("put", clip, "--retry-for", "20s")
        status = network.run_command("status")
        floors = [
            json.loads(path.read_text())["parameters"]["price_floor"]
            for path in (network.network_file, client.home / "network.json")
        ]
        assert_no_bug(
            upload.exit_status != 0 or floors[0] != floors[1],
            f"price_floor is {floors[0]} at the ledger and {floors[1]} at the client; "
            f"outdated_node_count is {status['outdated_node_count']} of "
            f"{status['reachable_node_count']}; put: {upload.output.get('error', 'succeeds')}",
        )
