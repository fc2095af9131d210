"""Chunks that were SAFE TO ERASE and are then lost count as at risk, not as unsent.

In the control, a census sees the chunks before they are lost.
"""

import shutil

from harness.fault_network import BALANCE, start_network
from harness.fault_test import IS_CONTROL, assert_no_bug, describe_outcome, require_condition
from harness.footage import MIB, write_random_file
from harness.programs import wait_until


def test_lost_chunks_count_as_at_risk(stack, directory):
    network = start_network(stack, directory)
    client = network.create_client("client", BALANCE)
    link = client.run_command("put", write_random_file(directory / "clip", 8 * MIB), "--verify")[
        "link"
    ]
    if IS_CONTROL:
        wait_until(lambda: sum(network.run_command("status")["copy_histogram"]), 120, "a census")
    network.stop_nodes()
    for index in range(7):
        shutil.rmtree(network.get_data_directory(index) / "chunks")
    network.start_nodes()
    require_condition(not any(map(network.list_chunks, range(7))), "no node has a chunk")
    download = client.try_command("get", link, directory / "copy", "--retry-for", "5s")
    wait_until(lambda: network.run_command("status").get("stored_bytes") == 0, 120, "a new census")
    status, report = network.run_command("status"), network.run_command("at-risk")
    print(report)
    names = ("at_risk_share", "missing_share", "unsent_chunk_count", "copy_histogram")
    assert_no_bug(
        status["unsent_chunk_count"] > 0,
        f"get: {describe_outcome(download)}; "
        + ", ".join(f"{name}={status.get(name)}" for name in names),
    )
