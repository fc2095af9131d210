"""Regression: `repair` rebuilds nothing while the client cannot reach one of a lost chunk's 7
holders.

A firewall rule rejects the client's connections to one node, which the other nodes still reach.
In the control, there is no rule.
"""

import subprocess

from harness.devnet import run_devnet
from harness.fault_test import IS_CONTROL, assert_no_bug, require_condition
from harness.footage import MIB, write_random_file
from harness.formats import corrupt_all_copies, list_full_chunks
from harness.programs import wait_until

CLIENT_ADDRESS = "127.0.9.9"


def reject_client_connections(endpoint):
    address = endpoint.partition(":")[0]
    rule = f"ip saddr {CLIENT_ADDRESS} ip daddr {address} meta l4proto tcp reject with tcp reset"
    table = f"table ip test {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", table], check=True)


def test_repair_rebuilds_despite_unreachable_holder(stack, directory):
    devnet = stack.enter_context(run_devnet(directory / "network", 7))
    client = devnet.client
    link = client.run_command("put", write_random_file(directory / "a.mov", 3 * MIB))["link"]
    wait_until(
        lambda: client.try_command("verify", link).output["min_copy_count"] == 7, 60, "7 copies"
    )
    address = list_full_chunks(client.home)[0]
    corrupt_all_copies(devnet.directory, [address])
    before = client.try_command("verify", link, "--retry-for", 0).output
    require_condition(before["missing_count"] == 1, "one chunk is lost")
    if not IS_CONTROL:
        chunk = next(chunk for chunk in before["chunks"] if chunk["address"] == address.hex())
        endpoints = {node["node_id"]: node["endpoint"] for node in devnet.list_nodes()}
        reject_client_connections(endpoints[chunk["standbys"][-1]])
    repair = client.try_command("repair", link, "--bind-address", CLIENT_ADDRESS, "--retry-for", 8)
    missing_count = client.try_command("verify", link, "--retry-for", 0).output["missing_count"]
    assert_no_bug(
        missing_count > 0,
        f"missing_count is {missing_count} after repair; its error: {repair.output.get('error')}",
    )
