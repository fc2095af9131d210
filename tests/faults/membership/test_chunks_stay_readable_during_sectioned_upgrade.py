"""P1: a saved file stays readable during an upgrade from 0.1.0 to sections.

The nodes' download limit stands for large stores. In the control, section_depth stays 0.
"""

import time

import pytest

from harness.administration import select_released_programs, stop_for_upgrade
from harness.devnet import Client
from harness.fault_network import BALANCE, FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome
from harness.footage import MIB, write_random_file

NODE_COUNT = 170
OBSERVATION_DURATION_S = 150


@pytest.mark.slow
def test_chunks_stay_readable_during_sectioned_upgrade(stack, directory):
    select_released_programs()
    network = FaultNetwork(directory, stack, [f"127.9.{i}.1" for i in range(NODE_COUNT + 1)])
    network.start_ledgers()
    for _ in range(5):
        network.add_nodes(NODE_COUNT // 5, "--positions", 16)
    client = network.create_client("client", BALANCE)
    clip = write_random_file(directory / "clip", 200 * MIB)
    link = client.run_command("put", clip)["link"]
    time.sleep(5)
    addresses = set().union(*map(network.list_chunks, range(NODE_COUNT)))
    stop_for_upgrade(network)
    for node in network.nodes:
        node.command += ["--download-limit", "64K"]
    network.start_ledgers()
    if not IS_CONTROL:
        network.run_command("publish", "--param", "section_depth=2")
    for node in network.nodes:
        node.start()
    start_time = time.monotonic()
    time.sleep(30)
    while time.monotonic() < start_time + OBSERVATION_DURATION_S:
        reader = Client(directory / f"reader{time.monotonic_ns()}")
        options = ("--network", network.network_file, "--retry-for", "20s")
        active_count = sum(map(network._is_active, range(NODE_COUNT)))
        outcome = reader.try_command("get", link, directory / "copy", *options)
        print(
            f"{time.monotonic() - start_time:.0f} s, {active_count} active: "
            f"{describe_outcome(outcome)}"
        )
        if outcome.exit_status != 0:
            break
        (directory / "copy").unlink()
        time.sleep(10)
    stored = set().union(*map(network.list_chunks, range(NODE_COUNT)))
    print(outcome.output.get("error"))
    assert_no_bug(
        outcome.exit_status != 0,
        f"get: {describe_outcome(outcome)}; running nodes list {len(addresses & stored)} of "
        f"{len(addresses)} chunks",
    )
