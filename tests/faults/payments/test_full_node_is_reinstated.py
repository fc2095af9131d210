"""A suspended node returns once it proves what it owes; standby copies that it is too full
for do not count against it.

The capacity of an honest node is lowered, so it deletes its standby copies. It then answers busy
until it is suspended, and is restarted as an honest node. In the control, the node is 40% full.
"""

import contextlib
import time

import pytest

from harness.fault_network import FaultNetwork
from harness.fault_test import IS_CONTROL, assert_no_bug
from harness.programs import wait_until

NODE_COUNT = 8
NODE_INDEX = NODE_COUNT - 1
REINSTATEMENT_TIMEOUT_S = 120
SANCTION_KIND_SUSPENDED = 1


def restart_node(node, command):
    node.stop()
    node.command = command
    node.start()


@pytest.mark.slow
def test_full_node_is_reinstated(stack, directory):
    network = FaultNetwork(directory, stack, epoch_s=10, standby_refill_delay_s=1)

    def is_suspended():
        # status runs a census, which an idle ledger does only every 10 minutes.
        network.run_command("status")
        time.sleep(2)
        rows = network.query_database("SELECT kind FROM sanctions ORDER BY sequence DESC LIMIT 1")
        return rows == [(SANCTION_KIND_SUSPENDED,)]

    def get_fullness():
        status = network.fetch_node_status(NODE_INDEX)
        return status["stored_bytes"] / status["capacity_bytes"]

    def print_status(label):
        status = network.fetch_node_status(NODE_INDEX)
        keys = ("state", "position_count", "chunk_count", "repair_backlog_chunk_count")
        print(label, {key: status[key] for key in keys}, f"fullness {get_fullness():.2f}")

    network.start_ledgers("--audit-interval", "0.1s", "--suspend-after", "20s")
    network.add_custom_nodes([["--positions", "16"]] * NODE_COUNT)
    client = network.create_client("client", 10**9)
    client.run_command("put", network.write_small_chunks("archive", 300, size=160_000))
    time.sleep(5)
    network.set_fullness(NODE_INDEX, 0.4 if IS_CONTROL else 1.12)
    wait_until(lambda: get_fullness() < 0.88, 90, "the node has deleted its standby copies")
    print_status("before the fault:")
    if is_suspended():
        raise RuntimeError("a node was suspended before the fault")

    node = network.nodes[NODE_INDEX]
    command = node.command
    restart_node(node, [command[0] + "-dishonest", *command[1:], "--behavior", "endless-busy"])
    wait_until(is_suspended, 180, "the node is suspended")
    restart_node(node, command)

    start_time = time.monotonic()
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: not is_suspended(), REINSTATEMENT_TIMEOUT_S, "the node is reinstated")
    print_status("after the fault:")
    node_id = bytes.fromhex(network.fetch_node_status(NODE_INDEX)["node_id"])
    audits = network.query_database("SELECT recent_audits FROM earnings WHERE node_id = ?", node_id)
    overdue = network.query_database("SELECT count(*) FROM open_challenges WHERE is_overdue = 1")
    is_broken = is_suspended()
    assert_no_bug(
        is_broken,
        f"{time.monotonic() - start_time:.0f} s after the fault: is_suspended {is_broken}, "
        f"{overdue[0][0]} overdue challenges, recent audits {audits[0][0]}",
    )
