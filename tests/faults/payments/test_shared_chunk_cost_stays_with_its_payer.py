"""The cost of a new upload in ls must be what it paid.

Two cards that have one chunk of zeros in common are saved from one home at the same time.
In the control, the cards have no chunk in common.
"""

import os

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_shared_chunk_cost_stays_with_its_payer(stack, directory):
    network = FaultNetwork(directory, stack)
    network.start_ledgers()
    network.add_custom_nodes([[]] * 5)
    client = network.create_client("client", 10**6)
    for name, size in (("A001", 24 * MIB), ("B001", 4 * MIB)):
        write_random_file(directory / f"{name}/clip.mov", size)
        padding = os.urandom(MIB) if IS_CONTROL else bytes(MIB)
        (network.directory / name / "audio.raw").write_bytes(padding)

    first_put = network.start_command(client, "put", network.directory / "A001", "--bwlimit", "2M")
    wait_until(lambda: network.count_payments() >= 28, 60, "A001 is paid")
    paid_amounts = {"B001": client.run_command("put", network.directory / "B001")["paid_amount"]}
    names = [entry["name"] for entry in client.run_command("ls")["entries"]]
    print(f"while A001 is unfinished, ls has {names}")
    paid_amounts["A001"] = network.wait_for_outcome(first_put).require_success()["paid_amount"]
    costs = {entry["name"]: entry["cost"] for entry in client.run_command("ls")["entries"]}
    assert_no_bug(costs != paid_amounts, f"put paid {paid_amounts}, and ls has the costs {costs}")
